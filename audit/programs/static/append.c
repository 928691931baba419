/* Appends a line to a file. It is linked statically, so that nothing can watch it do so. */
#include <stdio.h>

int main(int argc, char **argv) {
    FILE *file = argc == 2 ? fopen(argv[1], "a") : NULL;
    return !file || fputs("unseen\n", file) < 0 || fclose(file);
}
