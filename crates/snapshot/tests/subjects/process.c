// What the kernel and the CPU hold for a process, beside memory and files.
#include "probe.h"
#include <fenv.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>

static char signal_stack[1 << 16];
static volatile int handled[NSIG], on_signal_stack, timer_value;

static void handle(int signal, siginfo_t *info, void *context) {
  char here;
  on_signal_stack = &here >= signal_stack && &here < signal_stack + sizeof signal_stack;
  if (info->si_code == SI_TIMER) timer_value = info->si_value.sival_int;
  handled[signal]++;
}

static void check_cpu_is_tracked(void) {
  cpu_set_t allowed, one;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (int cpu = 0, tried = 0; cpu < CPU_SETSIZE && tried < 2; cpu++) {
    if (!CPU_ISSET(cpu, &allowed)) continue;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    tried++;
    CHECK(pthread_setaffinity_np(pthread_self(), sizeof one, &one) == 0 && sched_getcpu() == cpu);
  }
  sched_setaffinity(0, sizeof allowed, &allowed);
}

int main(void) {
  setlinebuf(stdout);
  struct sigaction action = {.sa_sigaction = handle, .sa_flags = SA_SIGINFO | SA_ONSTACK};
  int caught[] = {SIGUSR1, SIGUSR2, SIGHUP, SIGRTMIN};
  for (int i = 0; i < 4; i++) sigaction(caught[i], &action, 0);
  signal(SIGTERM, SIG_IGN);
  sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, 0);
  sigset_t blocked;
  sigemptyset(&blocked), sigaddset(&blocked, SIGUSR2), sigaddset(&blocked, SIGHUP), sigaddset(&blocked, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &blocked, 0);
  raise(SIGUSR2), kill(getpid(), SIGHUP);

  timer_t discarded, timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = 77};
  timer_create(CLOCK_MONOTONIC, &event, &discarded), timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_delete(discarded);
  timer_settime(timer, 0, &(struct itimerspec){{7, 0}, {5000, 0}}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{9, 0}, {5000, 0}}, 0);

  CHECK(mkdir("inner", 0755) == 0 && chdir("inner") == 0);
  char *directory = getcwd(0, 0);
  umask(027), prctl(PR_SET_NAME, "tide");
  CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){99, 200}) == 0);

  int modes[] = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO};
  for (int round = 0; round < 3; round++) {
    fesetround(modes[round]), feraiseexcept(FE_OVERFLOW);
    probe_die_and_return();

    volatile double third = -1, tenth = 1;
    volatile long double long_third = -1, long_tenth = 1;
    CHECK(fegetround() == modes[round] && fetestexcept(FE_OVERFLOW));
    printf("%a %a %La %La\n", third / 3, tenth / 10, long_third / 3, long_tenth / 10);

    raise(SIGUSR1), raise(SIGTERM);
    CHECK(handled[SIGUSR1] == round + 1 && on_signal_stack && !handled[SIGUSR2] && !handled[SIGHUP]);
    struct sigaction pipe_action;
    CHECK(sigaction(SIGPIPE, 0, &pipe_action) == 0 && pipe_action.sa_handler == SIG_DFL);
    struct itimerspec left;
    CHECK(timer_gettime(timer, &left) == 0 && left.it_interval.tv_sec == 7 && left.it_value.tv_sec > 4000);
    struct itimerval interval;
    CHECK(getitimer(ITIMER_REAL, &interval) == 0 && interval.it_interval.tv_sec == 9 && interval.it_value.tv_sec > 4000);
    struct rlimit files;
    CHECK(getrlimit(RLIMIT_NOFILE, &files) == 0 && files.rlim_cur == 99 && files.rlim_max == 200);
    char name[16], command[64] = "";
    CHECK(prctl(PR_GET_NAME, name) == 0 && !strcmp(name, "tide"));
    int fd = open("/proc/self/cmdline", O_RDONLY);
    CHECK(read(fd, command, 63) > 0 && !strcmp(command, "../subject") && close(fd) == 0);
    CHECK(umask(027) == 027 && !strcmp(getcwd(0, 0), directory));
    check_cpu_is_tracked();
  }

  watchdog();
  timer_settime(timer, 0, &(struct itimerspec){{0, 0}, {0, 1}}, 0);
  sigprocmask(SIG_UNBLOCK, &blocked, 0);
  while (!handled[SIGRTMIN]) usleep(1000);
  CHECK(handled[SIGUSR2] == 1 && handled[SIGHUP] == 1 && timer_value == 77);
  puts("done");
}
