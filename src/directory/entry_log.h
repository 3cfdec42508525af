// The entries that one replica of the directory knows to be delivered, in order. The latest are in
// memory, and the others are read from the store again when somebody asks.
#pragma once

#include <deque>

#include "directory/catalog_state.h"
#include "group/standing.h"
#include "log/store.h"

namespace freezeframe::directory {

// The group has one slot, so its streams follow one another, and their batches are in one order.
// Entries stay as they are stored, so many are packed.
class EntryLog {
 public:
  // A place between two batches. The entries from one mark to the next are read together.
  struct Mark {
    StreamId stream{};
    std::uint64_t batches = 0;   // Of that stream before it.
    std::uint64_t entries = 0;   // Of the whole log.
    std::uint64_t checksum = 0;  // Of the last of those.
  };

  // Where a snapshot was taken: at the last mark.
  struct Place {
    std::vector<Mark> marks;
    std::uint64_t fingerprint = 0;  // Of every batch before it.
  };

  struct Page {
    std::optional<std::uint64_t> last_skipped;  // As in an Entries.
    std::vector<SharedBytes> entries;
  };

  // A page has about `page_bytes`. Eight times that stay in memory.
  EntryLog(Standing& replica, Store& store, std::size_t page_bytes)
      : replica_(replica), store_(store), page_bytes_(page_bytes) {}

  // Reads what the replica has delivered since. Returns when to call again at the latest.
  Uptime follow(Now now);

  // Takes a delivered batch if it is the next, and ignores it if not.
  void take(const Batch& batch);

  // It has every entry of the streams before this one.
  StreamId stream() const { return stream_; }

  std::uint64_t size() const { return forgotten_.entries + recent_.size(); }
  const LogTrace& trace() const { return trace_; }

  // It rises whenever a forced recovery has taken entries away.
  std::uint64_t restarts() const { return restarts_; }

  // Gives entries that follow `after`, at least up to the next mark; or nothing, if the disk fails
  // or is busy with others. `done` runs inside the call if they are in memory.
  void read(std::uint64_t after, std::function<void(std::optional<Page>)> done);

  // How many entries come before the last mark that is not past this count.
  std::uint64_t mark_before(std::uint64_t count) const;

  // Entries up to this number need not stay in memory.
  void release(std::uint64_t number);

  // These are for an entry that has not been released, or the last that has. They count from 1.
  const SharedBytes& at(std::uint64_t number) const { return recent_at(number).stored; }
  std::uint64_t checksum_of(std::uint64_t number) const;
  std::optional<Place> place_after(std::uint64_t number) const;

  // Goes on from there, if the replica has those very batches. Call it before `follow`.
  bool resume(const Place& place, const LogTrace& trace);

 private:
  struct Recent {
    SharedBytes stored;
    Mark after;
  };

  const Recent& recent_at(std::uint64_t number) const {
    return recent_.at(number - forgotten_.entries - 1);
  }
  std::vector<Mark>::const_iterator mark_past(std::uint64_t count) const;
  std::optional<std::uint64_t> fingerprint_at(const Mark& mark) const;
  void read_from_disk(Mark from, std::uint64_t after, std::uint64_t end, Page page,
                      std::function<void(std::optional<Page>)> done);

  Standing& replica_;
  Store& store_;
  const std::size_t page_bytes_;
  std::vector<Mark> marks_;
  std::size_t bytes_since_mark_ = 0;
  Mark forgotten_;  // The entries after it are in `recent_`.
  std::deque<Recent> recent_;
  std::size_t recent_bytes_ = 0;
  LogTrace trace_;
  std::uint64_t restarts_ = 0;
  StreamId stream_{1};
  std::uint64_t taken_ = 0;  // Batches of that stream.
  bool reading_ = false;
  std::size_t old_reads_ = 0;
  Uptime read_at_ = long_ago;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // A read may outlive this object.
};

}  // namespace freezeframe::directory
