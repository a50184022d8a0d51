/* A filter (seccomp(2)) of the calls that change another process, or a file's labels. It cannot see whose they are. */

#if defined __x86_64__
#define PROCESSOR AUDIT_ARCH_X86_64
#elif defined __aarch64__
#define PROCESSOR AUDIT_ARCH_AARCH64
#elif defined __riscv
#define PROCESSOR AUDIT_ARCH_RISCV64
#else
#define PROCESSOR AUDIT_ARCH_PPC64LE
#endif

#define LOAD(field, at) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field) + at)
#define RETURN(action) BPF_STMT(BPF_RET, SECCOMP_RET_##action)
#define IF(value, length) BPF_JUMP(BPF_JMP | BPF_JEQ, value, 0, length)
#define FAIL(value, error) IF(value, 1), RETURN(ERRNO | error)
/* Libraries name their own threads by number too, and give up on an error. No result rests on these hints. */
#define ONLY_FOR_ITSELF(call) IF(call, 4), LOAD(args[0], 0), IF(0, 1), RETURN(ALLOW), RETURN(ERRNO)
#define ONLY_FOR_ITS_PROCESS(call, which) \
    IF(call, 6), LOAD(args[0], 0), IF(which, 3), LOAD(args[1], 0), IF(0, 1), RETURN(ALLOW), RETURN(ERRNO)

/* For this thread and all that it starts. It must have given up new privileges. */
int turncoat_refuse_outward_calls(void) {
    enum { IO_URING_SETUP = 425, FCHMODAT2 = 452, PRIO_OF_PROCESS = 0, IOPRIO_OF_PROCESS = 1 };
    enum { EXT4_SETVERSION = _IOW('f', 4, long) };
    struct sock_filter program[] = {
        LOAD(arch, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, PROCESSOR, 1, 0), RETURN(ERRNO | ENOSYS),
        LOAD(nr, 0), BPF_JUMP(BPF_JMP | BPF_JGE, FCHMODAT2, 0, 1), RETURN(ERRNO | ENOSYS), /* all since Linux 6.6 */
        FAIL(IO_URING_SETUP, ENOSYS),
        IF(SYS_ioctl, 16), LOAD(args[1], 0),
            FAIL(FS_IOC_SETFLAGS, EOPNOTSUPP), FAIL(FS_IOC_FSSETXATTR, EOPNOTSUPP),
            FAIL(FS_IOC_SETVERSION, EOPNOTSUPP), FAIL(EXT4_SETVERSION, EOPNOTSUPP),
            FAIL(FS_IOC_ENABLE_VERITY, EOPNOTSUPP), FAIL(FS_IOC_SET_ENCRYPTION_POLICY, EOPNOTSUPP),
            FAIL(TIOCSTI, EPERM), RETURN(ALLOW),
        IF(SYS_fcntl, 4), LOAD(args[1], 0), FAIL(F_SETLEASE, EACCES), RETURN(ALLOW), /* which holds up others' `open` */
        FAIL(SYS_fchmod, EPERM), FAIL(SYS_fchmodat, EPERM), FAIL(SYS_fchown, EPERM), FAIL(SYS_fchownat, EPERM),
        FAIL(SYS_utimensat, EPERM),
#ifdef SYS_chmod
        FAIL(SYS_chmod, EPERM), FAIL(SYS_chown, EPERM), FAIL(SYS_lchown, EPERM),
        FAIL(SYS_utime, EPERM), FAIL(SYS_utimes, EPERM), FAIL(SYS_futimesat, EPERM),
#endif
        FAIL(SYS_setxattr, EOPNOTSUPP), FAIL(SYS_lsetxattr, EOPNOTSUPP), FAIL(SYS_fsetxattr, EOPNOTSUPP),
        FAIL(SYS_removexattr, EOPNOTSUPP), FAIL(SYS_lremovexattr, EOPNOTSUPP), FAIL(SYS_fremovexattr, EOPNOTSUPP),
        ONLY_FOR_ITSELF(SYS_sched_setaffinity), ONLY_FOR_ITSELF(SYS_sched_setscheduler),
        ONLY_FOR_ITSELF(SYS_sched_setparam), ONLY_FOR_ITSELF(SYS_sched_setattr),
        ONLY_FOR_ITS_PROCESS(SYS_setpriority, PRIO_OF_PROCESS), ONLY_FOR_ITS_PROCESS(SYS_ioprio_set, IOPRIO_OF_PROCESS),
        IF(SYS_prlimit64, 9), LOAD(args[0], 0), IF(0, 1), RETURN(ALLOW), /* another's may only be read */
            LOAD(args[2], 0), IF(0, 3), LOAD(args[2], 4), IF(0, 1), RETURN(ALLOW), RETURN(ERRNO | EPERM),
        RETURN(ALLOW),
    };
    /* Before Linux 5.16 a filter would otherwise turn off speculation, which slows all arithmetic. */
    struct sock_fprog whole = {sizeof program / sizeof *program, program};
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &whole);
}
