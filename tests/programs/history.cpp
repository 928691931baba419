// A thread writes each step's history while the time loop goes on, until there is a file `stop`. It needs two ranks.
// With an argument, each step also sends so many bytes.
#include <chrono>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <mpi.h>
#include <mutex>
#include <queue>
#include <thread>
#include <unistd.h>
#include <vector>

static std::mutex lock;
static std::condition_variable has_grown;
static std::queue<long> steps;

static void hand_over(long step) {
    std::lock_guard<std::mutex> guard(lock);
    steps.push(step);
    has_grown.notify_one();
}

static long next_step() {
    std::unique_lock<std::mutex> guard(lock);
    has_grown.wait(guard, [] { return !steps.empty(); });
    long step = steps.front();
    steps.pop();
    return step;
}

static void write_history(int rank) {
    std::ofstream history("history." + std::to_string(rank));
    while (long step = next_step()) {
        std::vector<long> part(1000, step);
        for (int parts = 0; parts < 10; parts++) history.write((char *)part.data(), part.size() * sizeof step).flush();
    }
}

int main(int argc, char **argv) {
    int level, rank, ends = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    std::thread writer(write_history, rank);
    std::vector<char> field(argc > 1 ? atoi(argv[1]) : 0), halo(field);
    for (long step = 1; !ends; step++) {
        auto began = std::chrono::steady_clock::now();
        hand_over(step);
        MPI_Sendrecv(field.data(), field.size(), MPI_CHAR, 1 - rank, 1, halo.data(), halo.size(), MPI_CHAR, 1 - rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int exchange = 0; exchange < 10; exchange++) {
            int own = ends || (exchange == 0 && access("stop", F_OK) == 0), is_done = 0;
            MPI_Request requests[2];
            MPI_Irecv(&ends, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, requests);
            (exchange % 2 ? MPI_Issend : MPI_Isend)(&own, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, requests + 1);
            MPI_Test(requests, &is_done, MPI_STATUS_IGNORE);
            MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
            ends |= own;
        }
        std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
        if (rank == 0) printf("step %ld took %.9f\n", step, took.count()), fflush(stdout);
    }
    hand_over(0);
    writer.join();
    return MPI_Finalize();
}
