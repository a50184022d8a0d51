/* Until the thread has received a call, a signal's handler makes it fail with EINTR. No code expects that of a disk.
 *
 * So Python's handlers get SA_RESTART. That would also resume the waits which an alarm is meant to end (signal(7)),
 * so a handler that stands in for Python's gives those their EINTR back. */

#ifdef __x86_64__
static void (*handlers[NSIG])(int);

static bool may_block(const greg_t *registers) {
    struct stat found;
    switch (registers[REG_RAX]) {
    case SYS_read: case SYS_readv: case SYS_write: case SYS_writev: case SYS_ioctl: case SYS_sendfile:
        return !fstat(registers[REG_RDI], &found) && !S_ISREG(found.st_mode);
    case SYS_openat:
        return !fstatat(registers[REG_RDI], (char *)registers[REG_RSI], &found, 0) && S_ISFIFO(found.st_mode);
    case SYS_flock: return !(registers[REG_RSI] & (LOCK_NB | LOCK_UN));
    case SYS_fcntl: return (int)registers[REG_RSI] == F_SETLKW || (int)registers[REG_RSI] == F_OFD_SETLKW;
    case SYS_accept: case SYS_accept4: case SYS_connect: case SYS_splice:
    case SYS_recvfrom: case SYS_recvmsg: case SYS_recvmmsg: case SYS_sendto: case SYS_sendmsg: case SYS_sendmmsg:
    case SYS_wait4: case SYS_waitid: case SYS_futex:
    case SYS_mq_timedsend: case SYS_mq_timedreceive: return true;
    }
    return false;
}

/* To repeat a call, Linux steps back over its instruction, which has left the address of the next in RCX. */
static void on_signal(int signal, siginfo_t *unused, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    int before = errno;
    if (registers[REG_RCX] == registers[REG_RIP] + 2 && !memcmp((void *)registers[REG_RIP], "\x0f\x05", 2) && may_block(registers))
        registers[REG_RAX] = -EINTR, registers[REG_RIP] = registers[REG_RCX];
    errno = before;
    handlers[signal](signal);
}

/* Call it when Python has just set its handler. */
static void repeat_calls_after(int signal) {
    struct sigaction action;
    if (sigaction(signal, NULL, &action) || action.sa_flags & SA_SIGINFO) return;
    if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) return;
    handlers[signal] = action.sa_handler;
    action.sa_sigaction = on_signal, action.sa_flags |= SA_SIGINFO | SA_RESTART;
    sigaction(signal, &action, NULL);
}
#else
static void repeat_calls_after(int signal) {}
#endif
