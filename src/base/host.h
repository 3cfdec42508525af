// All that deterministic code may ask of the world. The runtime provides the real thing, and the
// simulator a seeded one.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "freezeframe/error.h"
#include "freezeframe/ids.h"
#include "freezeframe/records.h"
#include "freezeframe/time.h"

namespace freezeframe {

using namespace std::chrono_literals;

// For timers. It never steps, and means nothing to a process of another `BootId`.
using Uptime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
constexpr Uptime never{end_of_time.time_since_epoch()};
constexpr Uptime long_ago{beginning_of_time.time_since_epoch()};

// Names one run of the monotonic clock, which outlives a process but not its machine's boot. An
// uptime that is stored beside it stays true for as long as it is the same. Zero is unknown.
enum class BootId : std::uint64_t {};

constexpr bool is_same_boot(BootId one, BootId other) { return one == other && one != BootId{}; }

struct Now {
  Instant wall;  // May be wrong, and may step either way.
  Uptime steady;
};

// A node, or one connection of a client. A client that reconnects is a new peer.
enum class Peer : std::uint64_t {};

constexpr Peer peer_of(NodeId node) { return Peer{raw(node)}; }
constexpr Peer client_peer(std::uint64_t serial) { return Peer{(std::uint64_t{1} << 32) + serial}; }
constexpr bool is_node(Peer peer) { return peer < client_peer(0); }
constexpr NodeId node_of(Peer peer) { return static_cast<NodeId>(peer); }

struct Message;

// How the last long message from a peer has been getting on. On a narrow link one may take seconds,
// and its sender is not silent meanwhile.
struct Inflow {
  Uptime since = long_ago;  // When its first bytes came,
  Uptime at = long_ago;     // and its latest.
  double bytes_per_second = 0;
  std::size_t size = 0;

  // The latest bytes of such a message from any other node that this process has dialled, and the
  // best rate of those lately. They show whether what is narrow is this end of the link.
  Uptime others_at = long_ago;
  double others_bytes_per_second = 0;

  // As `at`, but only if the message is so slow that others may well be waiting behind it.
  Uptime arriving_at() const { return at - since >= 10ms ? at : long_ago; }
};

class Network {
 public:
  virtual ~Network() = default;

  // Never blocks and never calls back. The message may be lost, repeated, delayed or reordered.
  // A node may send to itself. Sending to a node dials it if need be.
  virtual void send(Peer to, const Message& message) = 0;

  // A hint. It may look at every connection, so ask only when a peer seems silent.
  virtual Inflow inflow(Peer /*from*/) const { return {}; }
};

// A state machine. One thread makes all calls, and runs the `done` of its jobs.
class Machine {
 public:
  virtual ~Machine() = default;

  virtual void on_message(Peer from, Message&& message, Now now) = 0;

  // A hint, which may never come: messages to or from `peer` have probably been lost.
  virtual void on_disconnect(Peer peer, Now now) = 0;

  // Ends each turn: it follows all the messages and finished jobs that were waiting, and may come
  // at any other time too. Returns when the next turn is due at the latest.
  virtual Uptime on_turn(Now now) = 0;

  // Whether a live answer may be waiting for it, as of the last turn. If not, it gives way to those
  // that share its cores.
  virtual bool on_live_path() const { return true; }
};

// Jobs of one lane run one at a time, in order. Lanes run side by side.
enum class Lane {
  log,      // Writes and syncs of live groups. Nothing else may delay these.
  archive,  // The same for archives and the directory.
  lookup,   // Pictures and digests of the past. Each is short, so none waits behind a long read.
  query,    // Reads of history that a writer or a lagging peer is waiting for.
  upkeep,   // Checkpoints, rewriting, scrubbing and copying.
  keys,     // Look-ups of keys that nothing live waits for.
  scan,     // Ranges and summaries. They give way to everything live.
  // Only these wait for an object store.
  tier,         // Uploading, evicting and deleting.
  tier_cuts,    // The directory's part of that.
  tier_lookup,  // For `lookup`, `query` and `keys`, when a job needs a file that has been evicted.
  tier_upkeep,  // Likewise for `upkeep`.
  tier_scan,    // Likewise for `scan`.
};
inline constexpr std::array all_lanes{Lane::log,         Lane::archive,     Lane::lookup,
                                      Lane::query,       Lane::upkeep,      Lane::keys,
                                      Lane::scan,        Lane::tier,        Lane::tier_cuts,
                                      Lane::tier_lookup, Lane::tier_upkeep, Lane::tier_scan};

class Workers {
 public:
  virtual ~Workers() = default;

  // Runs `job` off the machine's thread, then `done` on it, followed by a turn. Neither runs
  // inside this call.
  virtual void run(Lane lane, std::function<void()> job, std::function<void()> done) = 0;

  // For a job of a scan lane: calls `work` with each number below `count`, perhaps on several
  // threads at once, and returns when all the calls have.
  virtual void share(std::size_t count, const std::function<void(std::size_t)>& work) {
    for (std::size_t number = 0; number < count; ++number) work(number);
  }
};

// Calls block, so they belong in jobs or at start-up. Any thread may make them. A power loss may
// drop or tear whatever was not synced.
class File {
 public:
  virtual ~File() = default;

  // Returns how many bytes were read, which falls short only at the end of the file.
  virtual Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) = 0;
  virtual Result<> write(std::uint64_t offset, ByteSpan bytes) = 0;
  virtual Result<> write_both(std::uint64_t offset, ByteSpan first, ByteSpan second) {
    const Result<> written = write(offset, first);
    return written && !second.empty() ? write(offset + first.size(), second) : written;
  }
  virtual Result<> sync() = 0;
  virtual Result<std::uint64_t> size() = 0;

  // Cuts the file short, or extends it with zeros for which space is reserved.
  virtual Result<> resize(std::uint64_t size) = 0;

  // These two do not wait for the disk, and may always decline. The first reads the bytes if they
  // are all in memory. The second starts to bring them there.
  virtual bool read_cached(std::uint64_t /*offset*/, std::span<std::uint8_t> /*into*/) {
    return false;
  }
  virtual void prefetch(std::uint64_t /*offset*/, std::uint64_t /*size*/) {}

  // Like `read`, but past any cache, in which a sound copy would hide damage to the disk.
  virtual Result<std::size_t> read_from_disk(std::uint64_t offset, std::span<std::uint8_t> into) {
    return read(offset, into);
  }
  // Makes later reads see what the disk holds.
  virtual void drop_cached() {}
};

// A node's data directory. Paths are relative, with '/' after a folder's name. A file that is
// removed stays readable while it is open.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::shared_ptr<File>> open(const std::string& path) = 0;  // Or `not_found`.

  // Makes an empty file, in place of any other, and its folder if need be.
  virtual Result<std::shared_ptr<File>> create(const std::string& path) = 0;
  virtual Result<> rename(const std::string& from, const std::string& to) = 0;
  virtual Result<> remove(const std::string& path) = 0;

  // Makes the folder, and the creates, renames and removes in it, durable.
  virtual Result<> sync_folder(const std::string& folder) = 0;

  // Sorted names of the files and folders in `folder` ("" is the top); none if it is missing.
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;
  virtual Result<std::uint64_t> free_bytes() = 0;

  // Of the machine that it is being used on. It does not wait for the disk.
  virtual BootId boot() const = 0;
};

}  // namespace freezeframe
