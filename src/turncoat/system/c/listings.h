/* Lists a folder in the order of its names, and a real one with the shadow's changes.
 *
 * The first call notes all entries. The caller's descriptor is then replaced by one whose position names the notes. */

enum { FIRST_POSITION = 0x7a5a0000, POSITIONS = 1 << 26 }; /* every file system takes one of 31 bits */
enum { MAX_LISTINGS = 1 << 16 };

typedef struct {
    char *entries;
    size_t length, given;
    int number; /* its position, counted from the first */
} Listing;

static Listing listings[MAX_LISTINGS]; /* those with entries left to give */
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

static int by_name(const void *one, const void *other) {
    return strcmp((*(struct dirent **)one)->d_name, (*(struct dirent **)other)->d_name);
}

static bool sort_entries(Listing *listing) {
    struct dirent **each = malloc(listing->length + 1); /* an entry is longer than its address */
    char *sorted = malloc(listing->length + 1), *end = sorted;
    if (!each || !sorted) return free(each), free(sorted), false;
    size_t count = 0;
    for (size_t at = 0; at < listing->length; at += each[count++]->d_reclen)
        each[count] = (struct dirent *)(listing->entries + at);
    qsort(each, count, sizeof *each, by_name);
    for (size_t at = 0; at < count; at++) end = mempcpy(end, each[at], each[at]->d_reclen);
    free(each), free(listing->entries);
    listing->entries = sorted;
    return true;
}

/* `kept` is the shadow's folder, if any. */
static bool note_entries(const char *path, const char *kept, Listing *listing) {
    Path place;
    FILE *notes = open_memstream(&listing->entries, &listing->length);
    if (!notes) return false;
    DIR *ours = opendir(kept ?: path), *real = kept ? opendir(path) : NULL;
    for (struct dirent *entry; (entry = next_beneath(real, kept, place));) fwrite(entry, entry->d_reclen, 1, notes);
    for (struct dirent *entry; ours && (errno = 0, entry = readdir(ours));) fwrite(entry, entry->d_reclen, 1, notes);
    bool is_whole = ours && !errno && (real || !kept) && !ferror(notes);
    if (ours) closedir(ours);
    if (real) closedir(real);
    return !fclose(notes) && is_whole;
}

static int forget(Listing *listing, int answer) {
    free(listing->entries);
    *listing = (Listing){0};
    return answer;
}

static int list(const char *path, bool is_sorted) {
    static int latest;
    if (!(is_sorted || is_overlaid()) || is_within(path, "/proc") || is_within(path, "/sys")) return GO_ON;
    long long position = position_of_caller(), number = position - FIRST_POSITION;
    if (!position) {
        Path kept;
        bool is_linked = !strcmp(resolved(last_opened), path) && join(kept, shadow, last_opened, "/.") && !access(kept, F_OK);
        bool is_kept = is_overlaid() && (is_linked || (join(kept, shadow, path, "/.") && !access(kept, F_OK)));
        if (!is_kept && (!is_sorted || access(path, R_OK))) return GO_ON;
        for (int tries = 0; listings[(number = latest = (latest + 1) % POSITIONS) % MAX_LISTINGS].entries;)
            if (++tries == MAX_LISTINGS) return -ENOMEM;
        Listing *new = listings + number % MAX_LISTINGS;
        new->number = number;
        bool is_noted = note_entries(path, is_kept ? kept : NULL, new) && (!is_sorted || sort_entries(new));
        int error = is_noted ? move_caller(path, FIRST_POSITION + number) : -EIO;
        if (error) return forget(new, error);
    }
    if (number < 0 || number >= POSITIONS) return GO_ON;
    Listing *listing = listings + number % MAX_LISTINGS;
    if (!listing->entries || listing->number != number) return 0;
    if (!listing->length) return forget(listing, 0);
    char *first = listing->entries + listing->given;
    size_t bytes = 0, room = (unsigned)asked.data.args[2];
    while (listing->given + bytes < listing->length && bytes + ((struct dirent *)(first + bytes))->d_reclen <= room)
        bytes += ((struct dirent *)(first + bytes))->d_reclen;
    int answer = bytes ? put_result(1, first, bytes) : -EINVAL;
    if (answer) return answer;
    if (give_count(bytes)) listing->given += bytes;
    return listing->given == listing->length ? forget(listing, ANSWERED) : ANSWERED;
}
