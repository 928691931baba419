/* An interpreter for `#!`, to be linked statically. It appends a line to `launches`, and runs the script's arguments. */
#include <fcntl.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int log = open("launches", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
    return argc > 2 && write(log, "launched\n", 9) == 9 ? execv(argv[2], argv + 2) : 2;
}
