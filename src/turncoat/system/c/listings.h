/* Lists a real folder with the shadow's changes.
 *
 * The first call notes all entries. The caller's descriptor is then replaced by one whose position names the notes. */

enum { FINISHED = 0x7a5a0000, MAX_LISTINGS = 1 << 16 }; /* positions. Every file system takes one of 31 bits */

typedef struct {
    char *entries;
    size_t length, given;
} Listing;

static Listing listings[MAX_LISTINGS]; /* the first stays empty */
static Path last_opened;               /* as it was named, since the shadow has a linked folder by that name */

static long long position_of_caller(void) {
    char text[64];
    snprintf(text, sizeof text, "/proc/%u/fdinfo/%d", asked.pid, (int)asked.data.args[0]);
    int file = open(text, O_RDONLY | O_CLOEXEC);
    ssize_t length = read(file, text, sizeof text - 1);
    close(file);
    text[length < 0 ? 0 : length] = 0;
    return strncmp(text, "pos:", 4) ? -1 : atoll(text + 4);
}

static int move_caller(const char *path, int position) {
    int folder = open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (folder < 0) return -errno;
    struct seccomp_notif_addfd given = {asked.id, SECCOMP_ADDFD_FLAG_SETFD, folder, asked.data.args[0], O_CLOEXEC};
    bool fails = lseek(folder, position, SEEK_SET) < 0 || ioctl(listener, SECCOMP_IOCTL_NOTIF_ADDFD, &given) < 0;
    int result = fails ? -errno : 0;
    close(folder);
    return result;
}

static bool note_entries(const char *path, const char *kept, Listing *listing) {
    Path place;
    FILE *notes = open_memstream(&listing->entries, &listing->length);
    if (!notes) return false;
    DIR *ours = opendir(kept), *real = opendir(path);
    for (struct dirent *entry; (entry = next_beneath(real, kept, place));) fwrite(entry, entry->d_reclen, 1, notes);
    for (struct dirent *entry; ours && (entry = readdir(ours));) fwrite(entry, entry->d_reclen, 1, notes);
    bool is_whole = ours && real && !ferror(notes);
    if (ours) closedir(ours);
    if (real) closedir(real);
    return !fclose(notes) && is_whole;
}

static int forget(Listing *listing, int answer) {
    free(listing->entries);
    *listing = (Listing){0};
    return answer;
}

static int list_with_shadow(const char *path) {
    long long position = position_of_caller(), number = position - FINISHED;
    if (!position) {
        Path kept;
        bool is_linked = !strcmp(resolved(last_opened), path) && join(kept, shadow, last_opened, "/.") && !access(kept, F_OK);
        if (!is_linked && (!join(kept, shadow, path, "/.") || access(kept, F_OK))) return GO_ON;
        for (number = 1; listings[number].entries;)
            if (++number == MAX_LISTINGS) return -ENOMEM;
        int error = note_entries(path, kept, listings + number) ? move_caller(path, FINISHED + number) : -EIO;
        if (error) return forget(listings + number, error);
    }
    if (number < 0 || number >= MAX_LISTINGS || !listings[number].entries) return number ? GO_ON : 0;
    Listing *listing = listings + number;
    if (listing->given == listing->length) return move_caller(path, FINISHED) ?: forget(listing, 0);
    char *first = listing->entries + listing->given;
    size_t bytes = 0, room = (unsigned)asked.data.args[2];
    while (listing->given + bytes < listing->length && bytes + ((struct dirent *)(first + bytes))->d_reclen <= room)
        bytes += ((struct dirent *)(first + bytes))->d_reclen;
    int answer = bytes ? put_result(1, first, bytes) : -EINVAL;
    if (answer) return answer;
    if (!ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){asked.id, bytes})) listing->given += bytes;
    return ANSWERED;
}
