// Prints seeds as C++ programs draw them, before MPI_Init and after. Then it waits for a file called `stop`.
#include <iostream>
#include <mpi.h>
#include <random>
#include <unistd.h>

static unsigned early = std::random_device{}();

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    std::cout << "drew " << early << " and " << std::random_device{}() << std::endl;
    while (access("stop", F_OK) != 0) usleep(2000);
    MPI_Finalize();
}
