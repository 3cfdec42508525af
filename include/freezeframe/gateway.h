// Writes records to a dataset. docs/writing.md is the guide.
//
//   auto gateway = Gateway::open("cluster.toml", {.on_verdicts = tally}).value();
//   const SensorId relay = gateway->declare({spec}).value().front();
//   const Token trip = gateway->append({gateway->next_key(relay), time, 0, values}).value();
//   gateway->finish().value();
#pragma once

#include <functional>
#include <memory>

#include "freezeframe/catalog.h"
#include "freezeframe/offer.h"

namespace freezeframe {

struct Hooks;

struct GatewayOptions {
  std::string dataset = "live";

  // A gateway that restarts under the same name takes over from its former self at once. Leave it
  // empty in a script: that gets a slot of its own and a short grace, and lets go when it is idle.
  std::string slot;

  // How long the frontier waits for this gateway if it falls silent: 500 ms, or 100 for a script.
  std::optional<Duration> grace;

  // Set it on BOTH gateways of a pair that share a slot and hear the same records, with the same
  // keys. Whichever is not writing takes over once the other has been silent for `takeover_after`.
  // It drops, with no verdict, the records that the group is seen to have, and logs the others.
  // A killed gateway then holds pictures for about 13 ms on one machine, not for its grace. Off,
  // since it needs a second process that hears the same sensors; 20 of those took 1.7 cores. Turn
  // it on where that stall matters. See journal/standby-gateways.md.
  bool standby = false;
  Duration takeover_after = std::chrono::milliseconds(10);

  // For an archive: a promise that each key is only ever offered with one time and no causes. A
  // retry is then sought at that time alone, however much the archive holds.
  // A rerun of 6 million rows then took 6 s, against 40,000 rows a second without. Off, since a key
  // that is reused at another time would be stored twice. Turn it on if keys follow from the rows,
  // as `import` does. See journal/reading-field-files.md.
  bool keys_fix_times = false;

  // How often batches are cut while a reader, an effect or a script waits for them, and while
  // nobody does. Most of the system's work is for each batch, however small, so while acks are slow
  // the latter is up to 3.5 times as long. A script's default is 25 ms.
  Duration batch_period = std::chrono::milliseconds(1);
  Duration unawaited_period = std::chrono::milliseconds(4);

  // The largest error that is corrected in a tracked clock. By default, the dataset's `max_skew`.
  std::optional<Duration> correction_max;

  // Records without a verdict may take this much memory: 4 s of 2,000 sensors at 1,000 a second.
  // Beyond it sources are not polled, and `append` waits.
  std::size_t buffer_bytes = std::size_t{1} << 30;

  // How long any call waits for a cluster that makes no progress before it fails.
  Duration patience = std::chrono::seconds(10);

  // Called on the gateway's thread, so it must be quick. Of the gateway's methods it may call only
  // `catalog`, `next_key`, `token` and `explain`.
  std::function<void(const Verdicts&)> on_verdicts;

  std::string metrics_address;   // If not empty, serves /metrics and /healthz at this HOST:PORT.
  const Hooks* hooks = nullptr;  // For `freezeframe bench`.

  // A folder for the records that have waited 100 ms for a verdict. They then need no memory, and
  // the next gateway with this folder and slot takes them on, and gives them verdicts with ticket
  // 0.
  // It lets records outlive a kill during an outage, a gain that has no measured figure. Off, since
  // a library cannot choose a folder. Set it for sources that cannot send again, as `gateway` does.
  // See journal/two-lanes-and-a-spool.md.
  std::string spool;
  std::optional<std::uint64_t> spool_bytes;  // By default, half of the room that its disk has.

  // A promise that a rising sensor's records are over half its period apart. The seal then goes
  // that far past its latest, so a subscription's picture need not wait for its next.
  // On a path of 80 ms that took a picture from 98.6 ms to 81.8. Off, since a sensor that sends two
  // records close together would have the second `late`. Turn it on for devices with a fixed rate,
  // as `gateway` does. See journal/a-thousand-connections.md.
  bool evenly_spaced = false;

  // A further promise: a rising sensor that has been reporting at whole periods will go on doing
  // so. In a group of eight or more writers, the gateway then seals up to its sensors' next report,
  // and sends one batch for each report in place of one for each picture too. Off, since a record
  // that comes before its period is up would be `late`, and so may one of a sensor that was just
  // adopted and is not yet ready. Turn it on only for devices that keep their rate. See
  // journal/many-gateways.md for the gain.
  bool fixed_rates = false;

  // For keys that follow from their records' times: the session that a record is offered in. One
  // that is `future` by a trusted clock is then logged in session 0, and leaves its key to the
  // true record of that time. One whose key stands for another record is kept under a key that
  // follows from its time and values, and is logged as a `conflict` if it has that one's instant.
  // Such records are taken for devices' frames, which cannot wait. So once a group has filled its
  // share of the buffer, its new records are `overloaded`, and the sources are still polled.
  std::function<std::uint32_t(const Offer&, const Timing&)> session_of;

  // The class of the new sensors that it declares without one. If empty, the default class.
  std::string sensor_class;

  // The caller takes a sensor on only once it has a record of it in hand, as `write` does. The
  // frontier then waits while `declare` does, and goes on waiting out the lateness for the sensors
  // that an earlier run left in the spool. Off, since a gateway that knows its sensors beforehand
  // need hold no frontier for those. A script always has it. See journal/writers-with-a-spool.md.
  bool adopts_on_arrival = false;

  // If it is set, most saved records are told to it in runs, and not to `on_verdicts`, under the
  // same rules. That spares a table with a row for each. Unset, since `on_verdicts` must then no
  // longer expect every record. Set it for millions of records a second. See
  // journal/one-copy-and-runs-of-verdicts.md for the gain.
  std::function<void(const SavedRuns&)> on_saved;

  // Whether `catalog` has every sensor, or only those that the gateway has been given or asked
  // for. Among 3 million, the latter starts in milliseconds and not seconds. Whole, since a program
  // may look any sensor up. See journal/clients-that-hold-a-part.md.
  CatalogUse catalog = CatalogUse::whole;

  // For a script that only carries out moves: `adopt` takes retired sensors too, it gives way to a
  // sensor's writer at once, and writers wait for it to end. Off, for any that writes records.
  bool adopts_retired = false;
};

struct GatewayStatus {
  struct Span {
    Instant from;
    Instant to;
  };

  std::size_t groups = 0;          // That its sensors belong to.
  std::size_t groups_writing = 0;  // Where its stream is open, and takes all its sensors.
  std::size_t groups_standing_by = 0;
  std::uint64_t offered = 0;
  std::uint64_t saved = 0;  // Not counting retries.
  std::uint64_t rejected = 0;
  std::uint64_t pending = 0;  // Offered, with no verdict yet.
  std::uint64_t batches = 0;
  std::uint64_t streams_opened = 0;
  std::size_t buffered_bytes = 0;
  std::optional<Error> trouble;  // What is keeping records from their verdicts, if known.
  bool stopped = false;          // The slot was taken, or the dataset finished or dropped.

  std::uint64_t late_backlog = 0;  // Of the pending: those that no seal waits for.
  std::uint64_t lost = 0;          // `overloaded` or `unknown`, or damaged in the spool.
  std::optional<Span> lost_span;   // A kill, or damage to the spool, may have lost what came in it.
  std::uint64_t spooled_bytes = 0;
  std::uint64_t spool_failures = 0;    // How often it has become full, or its disk has failed.
  std::optional<Error> spool_trouble;  // While that lasts.
  std::uint64_t unsent =
      0;  // In the spool, but of an earlier dataset of this name. They stay there.

  std::uint64_t shed = 0;         // Of the lost: devices' frames for which their group had no room.
  std::optional<Span> shed_span;  // From the arrival of the first of those to that of the last.
  std::uint64_t spool_limit = 0;  // In bytes.
  std::optional<Duration> spool_full_in;  // While it grows: until some group has filled its share.
};

// Thread-safe. It owns two threads: one stamps and sends, and one talks to the directory. For each
// 3 million records a second that its sensors declare, one more takes over a share of the sending.
class Gateway {
 public:
  // Waits for the catalogue. Fails with `not_found` if there is no such dataset, and with `unsafe`
  // if it is a finished archive.
  static Result<std::unique_ptr<Gateway>> open(const std::string& cluster_file,
                                               GatewayOptions options = {});

  // Does not wait for verdicts: call `finish` first. It does wait for the spool.
  ~Gateway();

  // Registers those sensors that are new, takes them all on, and gives their ids in order. If
  // several gateways share the dataset, `dataset_rate` is their total of records a second.
  Result<std::vector<SensorId>> declare(const std::vector<SensorSpec>& sensors,
                                        double dataset_rate = 0);

  // Takes on sensors that are registered already. Records may be appended at once.
  Result<> adopt(std::span<const SensorId> sensors);

  // No more records of these are expected, so the seal no longer waits for them. They stay this
  // gateway's until it stops, and may be adopted again.
  void release(std::span<const SensorId> sensors);

  // Waits until each group is writing or standing by. Only from then on can an on-time record not
  // be late. Fails with `denied`, naming the other writer, if a sensor just adopted has one.
  Result<> wait_until_ready();

  // The same for these sensors alone, whatever becomes of any other or of its group.
  Result<> wait_until_ready(std::span<const SensorId> sensors);

  // The latest fetched, with every sensor taken on. Never waits.
  CatalogPtr catalog() const;

  // Asks the directory, and gives the latest fetched if that does not answer within a second.
  // Unless it is whole, it gains the sensors that have these names, or else the call fails.
  Result<CatalogPtr> fetch_catalog(std::vector<std::string> names = {});

  // A key that no record has had. Never waits.
  Key next_key(SensorId sensor);

  // The token of whichever record of this dataset has the key, in any gateway. Never waits.
  Token token(Key key) const;

  // Copies and queues records; each gets a verdict later. Waits while the buffer is full, and fails
  // with `overloaded` if it stays so. On failure none of the records was taken.
  Result<Token> append(const Offer& offer);
  Result<> append(std::span<const Offer> offers);

  // The source must outlive the gateway, or its removal. Both wait for the gateway's thread.
  Result<> add_source(Source& source);
  void remove_source(Source& source);

  // Waits until every record offered before this call has its verdict.
  Result<> flush();

  // Waits until each of them has its verdict, or is synced in the spool. The spool will do only
  // while some record has had no verdict for a second. With no spool, this is `flush`.
  Result<> sync();

  // Stops polling sources, flushes and closes the streams, so that the frontier does not wait out
  // the grace. Nothing may be appended afterwards. It does not finish an archive. With a spool, it
  // waits only a second for verdicts, and leaves the rest there.
  Result<> finish();

  GatewayStatus status() const;

  // A sentence on why a record was rejected, with its sensor's name and the remedy.
  std::string explain(const Verdicts& verdicts, std::size_t row) const;

 private:
  class Impl;
  explicit Gateway(std::unique_ptr<Impl> impl);
  std::unique_ptr<Impl> impl_;
};

}  // namespace freezeframe
