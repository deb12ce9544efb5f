/* slow_disk DELAY_FILE COMMAND...: runs the command, and holds up every sync that it or its children make by
 * the milliseconds in that file. It uses seccomp, since etcd calls the kernel without a C library. The helper
 * that it forks never ends, so run it only in a sandbox. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define SYNCS_AT_ONCE 32

static int calls, delay_file;
static pthread_mutex_t receiving = PTHREAD_MUTEX_INITIALIZER;

static void *hold_up_syncs(void *unused) {
    for (;;) {
        struct seccomp_notif call = {0};
        pthread_mutex_lock(&receiving);
        int failed = ioctl(calls, SECCOMP_IOCTL_NOTIF_RECV, &call);
        pthread_mutex_unlock(&receiving);
        if (failed) continue;
        int64_t delay_ms = 0;
        if (pread(delay_file, &delay_ms, sizeof delay_ms, 0) > 0) usleep(delay_ms * 1000);
        struct seccomp_notif_resp go_on = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        ioctl(calls, SECCOMP_IOCTL_NOTIF_SEND, &go_on);
    }
    return unused;
}

int main(int count, char **arguments) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 1, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (count < 3 || (delay_file = open(arguments[1], O_RDONLY | O_CLOEXEC)) < 0 ||
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        (calls = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter)) < 0) {
        perror("slow_disk");
        return 1;
    }
    if (fork()) {
        execvp(arguments[2], arguments + 2);
        perror(arguments[2]);
        return 1;
    }
    for (int started = 1; started < SYNCS_AT_ONCE; started++) {
        pthread_t thread;
        pthread_create(&thread, NULL, hold_up_syncs, NULL);
    }
    hold_up_syncs(NULL);
}
