/* Once there is a file `go`, asks the module in the working directory for a user's name, until there is one called `stop`. */
#include "testing.h"
#include <dlfcn.h>
#include <nss.h>
#include <pwd.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    puts("awaiting go"), fflush(stdout);
    while (!is_told("go")) usleep(2000);
    REQUIRE(dlopen("./libnss_site.so.2", RTLD_NOW) && __nss_configure_lookup("passwd", "site") == 0, "no module");
    for (int step = 0; !is_told("stop"); step++, usleep(2000)) {
        REQUIRE(!strcmp(getpwuid(5000)->pw_name, "modeller"), "it has another name");
        if (step == 10) puts("awaiting stop"), fflush(stdout);
    }
    return pass("lookups");
}
