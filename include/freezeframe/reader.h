// Reads one dataset: pictures, ranges, digests and summaries. Every answer is whole and final.
//
//   auto reader = Reader::connect("cluster.toml").value();
//   Picture picture = reader->at(instant, {.wait = 10ms}).value();
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "freezeframe/catalog.h"
#include "freezeframe/error.h"
#include "freezeframe/events.h"
#include "freezeframe/gaps.h"
#include "freezeframe/integer_bounds.h"
#include "freezeframe/records.h"

namespace freezeframe {

namespace reads {
class AskedAhead;
}

// Another name for the channel of each sensor that matches a glob. If that matches what comes
// before a name's last dot, the rest is kept: {"V", "*_VA"} makes `V.mag` of `BUS1_VA.mag`.
struct ChannelAlias {
  std::string name;
  std::string glob;
  bool operator==(const ChannelAlias&) const = default;
};

struct ReadOptions {
  // Sensors by id, in any order; or else by name and tag. With neither, all of them. A read by ids
  // or whole names waits only for their groups. A pattern or tag could match a sensor of any group,
  // so it waits for all, and misses none that has a record by the instant.
  std::optional<std::vector<SensorId>> sensors;
  SensorFilter filter;

  // How long to wait for the instant to become stable, from the call. It may lie in the future.
  Duration wait = std::chrono::seconds(1);

  // Ask only this roster position of each group. `wait` then also covers its restart and repair.
  std::optional<unsigned> replica;

  // Only the channels that match any of these globs, and only sensors that have one.
  std::vector<std::string> channels;

  // Names, tags and rates are those of the read's instant, or of its span's end, so that it gives
  // the same for ever. This takes the present ones instead.
  // Off, since the answer then changes with each rename. Turn it on to find old data by a new name,
  // or to see a finished archive's changes. It changes what is read; no gain in speed was measured.
  // See journal/names-of-the-instant.md.
  bool current_names = false;

  // The view with late records, for pictures, ranges, summaries and events. It adds the late log,
  // each record at its own base time and with `flag::late`, as it had been logged by `revision`.
  // One revision gives the same for ever. With none, the read takes one that has all so far.
  // Off, since without a revision the answer can grow, and a picture took 1.26 times as long. Turn
  // it on to study an outage; its gain is the records, and has no figure. See journal/late-log.md.
  bool with_late = false;
  std::optional<Instant> revision;

  // A scaled channel is read as a float64 in its unit. This gives the device's counts instead, as
  // they are stored; conditions and summaries are then in counts too.
  bool counts = false;

  // Channels to add, each as "NAME = EXPRESSION", such as "I0 = abs(zero(Ia, Ib, Ic))". A sensor
  // gets those that it has the channels for. docs/derived.md has the language.
  std::vector<std::string> derive;

  // Only the sensors that are in these classes at the read's instant, or at its span's end. With
  // none, all of them. Another class is waited for only if it may have records that the read needs;
  // see docs/classes.md.
  std::vector<std::string> classes;

  // The first that matches renames a channel, for `channels`, expressions and the answer alike.
  std::vector<ChannelAlias> aliases;

  // The only sensors that an expression's `of(...)` can name, sorted. Any, if there is no list.
  std::optional<std::vector<SensorId>> referable;

  // Takes the names, tags and rates of this instant instead, as the parts of one span must.
  std::optional<Instant> names_at;

  // Likewise the sensors that the `classes` have at this instant.
  std::optional<Instant> classes_at;

  // Reads only what the `classes`' own groups store, so no other class is ever needed. Off, since
  // the answer then lacks records of sensors that have changed class. A trigger turns it on to look
  // ahead during an outage, and checks those sensors later; see journal/a-class-is-its-sensors.md.
  bool own_groups_only = false;

  // For `rejected`, with a `revision`: only what the view with late records has gained since this.
  std::optional<Instant> logged_after;

  bool has_read_classes = false;  // Its `classes` are the dataset's, and not the caller's.

  std::shared_ptr<reads::AskedAhead> ahead;  // The library's own, within one call.

  // Instants that a restore or a forced recovery has lost are read as a gap, in which no sensor has
  // a record, and are not refused. Off, since the answer then lacks records that were saved. Turn
  // it on for a span that crosses such a loss. It has no gain in speed; see
  // journal/lost-as-a-gap.md.
  bool allow_lost = false;

  // A name, tag, channel, alias or expression that matches nothing is no error, and the read gives
  // the rest. It is for the later steps of a read whose first step has checked them.
  bool allows_unmatched = false;

  bool is_with_late() const { return with_late || revision; }
};

enum class RangeOrder : std::uint8_t {
  time,    // By stamp, and then by key.
  stored,  // The quickest. Only each sensor's records are in order, and two reads may differ.
};

// The latest record of each sensor that has one stamped at or before `at`, but for those whose
// `pictured_until` has passed.
struct Picture {
  Instant at;
  std::shared_ptr<const Records> records;  // By sensor. Once dropped, its memory serves another.
  Instant gathered;                        // When the last group's part came, by this clock.
  std::optional<Instant> revision;         // If it is with late records.
};

// The catalogue that goes with a read. Its sensors have only the channels that were asked for, so
// their schemas are those of the read's records.
struct CatalogView {
  std::shared_ptr<const Dataset> dataset;
  std::vector<SensorId> sensors;  // Those that are selected, by id.
};

// A hash of every record in a snapshot.
struct Digest {
  std::uint64_t records = 0;
  std::string hash;  // 32 hexadecimal digits.
  bool operator==(const Digest&) const = default;
};

// One roster position's digest, and the share of each group in it.
struct ReplicaDigest {
  struct Share {
    GroupId group{};
    NodeId node{};
    Digest digest;
  };

  Digest digest;
  std::vector<Share> shares;
};

// One sensor's part of a summary. It lists only the windows that hold a record.
struct Summary {
  struct Window {
    Instant from;  // Left out of the window.
    Instant to;
  };

  // NaN and bad data are left out. With no number at all, the last three are NaN. The mean of an
  // angle is the direction of its unit vectors' sum.
  struct Cell {
    std::uint64_t count = 0;
    double min = 0;
    double mean = 0;
    double max = 0;
    std::uint64_t bad = 0;  // Values that were left out as bad data.
  };

  SensorId sensor{};
  std::vector<Window> windows;
  std::vector<Cell> cells;                 // For each window, one for each channel.
  std::vector<std::uint64_t> bad;          // For each window, how many records had bad data.
  std::shared_ptr<const Dataset> dataset;  // As in a CatalogView.
  // A cell's `min` and `max` are rounded past 2^53. If any channel is an int64, this has an entry
  // for each cell, with the exact ones of those channels.
  std::vector<IntegerBounds> integers;
  // It used a rollup of release 0.7.0 that has bad records. That release left out their good values
  // too, and so those are counted as `bad`.
  bool lacks_partly_bad = false;
};

// One picture of a subscription.
struct TimedPicture {
  Instant time;  // When the devices nominally reported. The picture is up to a millisecond later.
  Picture picture;
};

// One picture for each report of devices that report on the second, in order, with no gap and no
// repeat. One thread at a time may use it, and it must not outlive its reader.
class Subscription {
 public:
  ~Subscription();

  // Blocks for up to `wait`, and is then refused as `unstable`. It also fails as a read does. After
  // any failure the next call gives the same report, so nothing is skipped.
  Result<TimedPicture> next(Duration wait = std::chrono::seconds(1));

  // The `time` of the report that `next` will give.
  Instant next_time() const;

 private:
  friend class Reader;
  class Impl;
  explicit Subscription(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

class Reader;

// The events after an instant, as `Reader::events` gives them, one span after another. Each goes by
// the names and tags of its own instant, wherever the spans end. One thread at a time may use it,
// and it must not outlive its reader.
class EventStream {
 public:
  using Each = std::function<Result<>(std::span<const Event>)>;

  // For late records, the options must have their `revision`.
  EventStream(Reader& reader, Instant from, std::vector<std::string> conditions,
              ReadOptions options = {});
  ~EventStream();

  // Gives those in (position, to], and moves on. It fails as a read does, and may then be called
  // again: no event is skipped, and none is given twice.
  Result<> read_to(Instant to, const Each& each);

  Instant position() const;

  // How far it could read now without waiting.
  Result<Instant> stable() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Thread-safe, and up to 2,048 reads may be in flight. A read fails with:
//
//   unstable      the instant was not stable within `wait`
//   expired       it is past the dataset's retention
//   lost          no replica of some group has the data
//   unavailable   no replica of some group answered in time; or the catalogue is too old for the
//                 filter, and the directory gave no newer one
//   overloaded    too many reads are in flight
//   not_found     the filter matches no sensor, a glob or condition no channel, or a name no class
class Reader {
 public:
  // Fetches the catalogue. `threads` is chosen from the number of groups unless given.
  // Unless its `use` is whole, a read first fetches the sensors that it selects, if they are new to
  // this reader, and fails as `unavailable` if the directory is down.
  static Result<std::unique_ptr<Reader>> connect(const std::string& cluster_file,
                                                 const std::string& dataset = "live",
                                                 unsigned threads = 0,
                                                 CatalogUse use = CatalogUse::whole);

  // Reads still in flight fail with `unavailable`.
  ~Reader();

  // ---- Blocking ----

  Result<Picture> at(Instant at, const ReadOptions& options = {});

  // Gives `each` the records stamped in (from, to], a page at a time, on this thread and in bounded
  // memory. A long one is decoded on further threads. No page comes until `to` is stable. An error
  // from `each` ends the read, and is returned.
  Result<> range(Instant from, Instant to, const ReadOptions& options,
                 const std::function<Result<>(const Records&)>& each,
                 RangeOrder order = RangeOrder::time);

  // The same for rejected records, with the reason for each. They are part of no snapshot, so a
  // span need not be stable, and may gain records later. It has all whose verdict came before.
  Result<> rejected(Instant from, Instant to, const ReadOptions& options,
                    const std::function<Result<>(const Records&, std::span<const Verdict>)>& each);

  // Cuts (from, to] into `points` windows, and gives `each` one sensor at a time, by id.
  Result<> summary(Instant from, Instant to, std::uint32_t points, const ReadOptions& options,
                   const std::function<Result<>(const Summary&)>& each);

  // Gives `each` the events in (from, to], in the order of a range, some at a time: when each
  // condition, such as "v? < 200", began and ended; or with none, when each boolean changed.
  Result<> events(Instant from, Instant to, const std::vector<std::string>& conditions,
                  const ReadOptions& options,
                  const std::function<Result<>(std::span<const Event>)>& each);

  // Where sensors with a rate missed reports in (from, to], and where the others had no gateway.
  Result<Gaps> gaps(Instant from, Instant to, const ReadOptions& options = {},
                    const GapEffort& effort = {});

  // Gives the options the dataset's `read_classes`, unless they name classes, or sensors by their
  // ids or whole names. The commands, HTTP, Python and SQL call it for each read of records. It
  // never waits, and learns of a new setting in the background.
  ReadOptions with_read_classes(ReadOptions options);

  // The options that a read with late records would use, so that several reads up to `to` can share
  // a revision. If it chooses one, `wait` grows by the time that the newest takes to be final.
  Result<ReadOptions> with_revision(Instant to, const ReadOptions& options);

  // The sensors for which the view with late records has, by now, another picture than the final
  // one; or more records in (from, to]. By id.
  Result<std::vector<SensorId>> late_sensors(Instant at, const ReadOptions& options = {});
  Result<std::vector<SensorId>> late_sensors(Instant from, Instant to,
                                             const ReadOptions& options = {});

  // Always of whole classes, and of the final view.
  Result<Digest> digest(Instant at, const ReadOptions& options = {});

  // The digest from each roster position.
  std::vector<Result<ReplicaDigest>> verify(Instant at, Duration wait = std::chrono::seconds(1),
                                            const std::vector<std::string>& classes = {});

  // An instant that is stable now: the least frontier of the groups concerned.
  Result<Instant> stable(const ReadOptions& options = {});

  // For devices that report `rate` times a second, up to 1,000. It starts with the first report
  // after `from`, or after now. To resume, give the last one's `time`, or its picture's `at`.
  Result<std::unique_ptr<Subscription>> subscribe(double rate, std::optional<Instant> from = {},
                                                  const ReadOptions& options = {});

  // ---- Asynchronous ----
  //
  // `done` runs once, on one of the reader's threads or inside the call. It holds up other reads,
  // so it should be quick, and it must not make a blocking call or destroy the reader.

  template <class T>
  using Done = std::function<void(Result<T>)>;

  void async_at(Instant at, const ReadOptions& options, Done<Picture> done);
  void async_range(Instant from, Instant to, const ReadOptions& options, Done<Records> done);
  void async_digest(Instant at, const ReadOptions& options, Done<Digest> done);

  // Sets aside memory for this many more full pictures to be held at once. Otherwise it is found
  // when first needed, which makes those pictures a millisecond or more late. Blocks meanwhile.
  void reserve_pictures(std::size_t count);

  // ---- Names ----

  // The catalogue as of that instant, for it and for any span that ends then. Its `sensors` are
  // those that have a record by then. It waits and fails as `at` does, and is as final.
  Result<CatalogView> catalog_at(Instant at, const ReadOptions& options = {});

  // The same, for a picture that this reader gave with these options. It asks no group, and gives
  // the same object for as long as nothing changes.
  Result<std::shared_ptr<const Dataset>> dataset_of(const Picture& picture,
                                                    const ReadOptions& options = {});

  // The present catalogue. It fails as `lost` once the dataset has been dropped.
  Result<CatalogView> catalog_now(const ReadOptions& options = {});

  // For the rejected records of a span that ends at `to`, which need not be stable: with the names
  // of that instant, or the present ones if the span has no end.
  Result<CatalogView> catalog_of_rejected(Instant to, const ReadOptions& options = {});

  // Makes `dataset` hold all that a read with these options and conditions may select, at any
  // instant. It asks the directory only if that is not so already.
  Result<> fetch_sensors(const ReadOptions& options, std::span<const std::string> conditions = {});

  // The dataset's catalogue as last fetched. Never blocks.
  std::shared_ptr<const Dataset> dataset() const;

  // The same, but fetched again first, if the directory answers promptly.
  std::shared_ptr<const Dataset> fetch_dataset();

  // The same, but fetched again only if it does not have this sensor, or a read has shown its
  // names to be old. Ids have no gaps, so ask for the greatest.
  Result<std::shared_ptr<const Dataset>> dataset_with(SensorId sensor);

 private:
  friend struct ReaderInside;
  class Impl;
  explicit Reader(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace freezeframe
