/* Is not linked with MPI, like an interpreter. It loads `model.so` and runs its `main`.
 * It may first load a layer for all to see, or ask MPI something by way of `early.so`. */
#include <dlfcn.h>

int main(int argc, char **argv) {
#ifdef GLOBAL
    dlopen(HERE "/liblayer.so", RTLD_LAZY | RTLD_GLOBAL);
#endif
#ifdef EARLY
    ((int (*)(int *))dlsym(dlopen(HERE "/early.so", RTLD_NOW), "MPI_Initialized"))(&(int){0});
#endif
    return ((int (*)(int, char **))dlsym(dlopen(HERE "/model.so", RTLD_NOW), "main"))(argc, argv);
}
