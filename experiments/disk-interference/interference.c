// Measures one kind of background I/O, and its effect on a log writer's write and fdatasync.
// cc -O2 -pthread interference.c -o interference && ./interference DIRECTORY
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MIB = 1 << 20, LOG_WRITE_SIZE = 64 << 10, MAX_SAMPLES = 100000 };
static const long DATA_SIZE = 3072L * MIB, LOG_SIZE = 64L * MIB;
static const double CASE_SECONDS = 1.2;

struct load { const char *name; int thread_count, size, flags, is_random; };
static const struct load LOADS[] = {
    {"none", 0, 0, 0, 0},
    {"random direct read", 1, 4096, O_DIRECT, 1},
    {"random direct read", 6, 4096, O_DIRECT, 1},
    {"random direct read", 24, 4096, O_DIRECT, 1},
    {"random buffered read", 6, 4096, 0, 1},
    {"random direct read", 3, 32 << 10, O_DIRECT, 1},
    {"sequential direct read", 3, 256 << 10, O_DIRECT, 0},
    {"sequential direct read", 6, MIB, O_DIRECT, 0},
    {"sequential buffered read", 1, 256 << 10, 0, 0},
    {"sequential buffered read", 3, MIB, 0, 0},
    {"sequential direct write", 3, 256 << 10, O_DIRECT | O_WRONLY, 0},
    {"sequential direct write", 3, MIB, O_DIRECT | O_WRONLY, 0},
};
static const struct load *load;
static atomic_long operation_count;
static double deadline;

static double get_seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static char *allocate_buffer(void) { return memset(aligned_alloc(4096, MIB), 1, MIB); }

static int create_file(const char *name, long size, char *buffer) {
  int file = open(name, O_RDWR | O_CREAT | O_EXCL | O_DIRECT, 0600);
  for (long offset = 0; offset < size; offset += MIB)
    if (pwrite(file, buffer, MIB, offset) != MIB) err(1, "cannot create %s", name);
  fsync(file);
  return file;
}

static void *run_load(void *thread_index) {
  int file = open("data", load->flags);
  char *buffer = allocate_buffer();
  long offset = DATA_SIZE / load->thread_count * (long)thread_index;
  for (; get_seconds() < deadline; operation_count++) {
    offset = (load->is_random ? random() * load->size : offset + load->size) % DATA_SIZE;
    if ((load->flags & O_WRONLY ? pwrite(file, buffer, load->size, offset) : pread(file, buffer, load->size, offset)) < 0)
      err(1, "%s at offset %ld", load->name, offset);
  }
  free(buffer);
  close(file);
  return NULL;
}

static int compare_doubles(const void *left, const void *right) {
  return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

int main(int argc, char **argv) {
  if (argc != 2 || chdir(argv[1])) errx(2, "usage: interference DIRECTORY");
  char *buffer = allocate_buffer();
  int data_file = create_file("data", DATA_SIZE, buffer), log_file = create_file("log", LOG_SIZE, buffer);
  static double samples_ms[MAX_SAMPLES];
  for (load = LOADS; load < LOADS + sizeof LOADS / sizeof *LOADS; load++) {
    pthread_t threads[32];
    int count = 0;
    posix_fadvise(data_file, 0, 0, POSIX_FADV_DONTNEED);
    operation_count = 0;
    deadline = get_seconds() + CASE_SECONDS;
    for (long i = 0; i < load->thread_count; i++) pthread_create(&threads[i], NULL, run_load, (void *)i);
    for (double start; (start = get_seconds()) < deadline; usleep(500)) {
      if (pwrite(log_file, buffer, LOG_WRITE_SIZE, (long)count * LOG_WRITE_SIZE % LOG_SIZE) < 0 || fdatasync(log_file))
        err(1, "cannot write log");
      samples_ms[count++] = (get_seconds() - start) * 1e3;
    }
    for (int i = 0; i < load->thread_count; i++) pthread_join(threads[i], NULL);
    qsort(samples_ms, count, sizeof(double), compare_doubles);
    printf("%-25s %2d x %4d KiB: %7.0f/s %5.0f MB/s; sync p50 %.2f p99 %.2f ms\n", load->name, load->thread_count,
           load->size >> 10, operation_count / CASE_SECONDS, operation_count * load->size / CASE_SECONDS / 1e6,
           samples_ms[count / 2], samples_ms[count * 99 / 100]);
  }
  return unlink("data") | unlink("log");
}
