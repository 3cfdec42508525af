// The bytes of one entry of the spool: the records of a parcel, behind a label that a restart can
// read alone.
#pragma once

#include <map>

#include "base/bytes.h"
#include "gateway/records/parcel.h"

namespace freezeframe::gateway {

// The label's size and checksum.
constexpr std::size_t entry_head_size = sizeof(std::uint32_t) + sizeof(std::uint64_t);

struct SpoolLabel {
  Instant arrived;  // The first of the records.
  Instant written;
  Instant drained;
  Instant greatest_base;
  bool has_untimed = false;
  std::uint32_t count = 0;
  std::vector<SensorId> sensors;  // Those that no earlier entry of the file has named.
  std::uint32_t body_size = 0;
  std::uint64_t body_checksum = 0;
  Life life{};  // Of the dataset, in which alone its sensors' and group's ids mean anything.
  // The same in all of a file's labels, so that any of them bounds what the others' loss costs: a
  // record that was heard before this has its verdict, or is in an earlier file.
  Instant heard_after;
  std::optional<Uptime> unconfirmed_at;  // When it was written, if `written` was not confirmed.
  std::int64_t unused = 0;
  BootId boot{};            // Of its records' arrivals.
  Instant machine_started;  // What its run's clock would have shown at the uptime zero.
  // What the run's sensors would add to that, if it was not confirmed. A later label knows better.
  Duration sensors_correction{};
  std::optional<std::uint64_t> settings_version;  // Of the catalogue by which its run went.
};

// What is known, in a later run, of when an earlier one heard its records.
struct Hindsight {
  BootId boot{};
  Now start;              // Of the later run, by a clock that is right.
  Instant possible_from;  // No record came before this.
  Duration max_skew{};
  std::map<BootId, Instant> boots;  // When each began, if a confirmed clock has shown that.
  Duration sensors_correction{};    // As in the last label of the entry's file.
};

// An entry's body, decoded.
struct SpoolBody {
  Records records;
  std::vector<std::uint64_t> tickets;
  std::vector<Token> causes;
  std::vector<std::uint32_t> effects;    // For each cause, its row.
  std::vector<Uptime> arrivals;          // As in `RunTable`.
  BootId boot{};                         // As in its label.
  Instant machine_started;               // Likewise.
  std::optional<Uptime> unconfirmed_at;  // Likewise.
  bool is_of_old_release = false;        // Those kept no arrivals, and no boot.

  // Makes the arrivals of an earlier run's entry good for this one. In another boot its uptimes
  // mean nothing. Unless that boot's start is known, only its run's clock and sensors then bear
  // witness, and only if what they showed is possible. Otherwise they came at the later run's
  // start.
  void date_arrivals(const Hindsight& known);

  void add_to(RunTable& table, Layouts& layouts, bool with_tickets,
              const std::function<bool(SensorId)>& only) const;
};

// An entry's body as it is stored.
struct StoredBody {
  SharedBytes records;                 // A table of them, unless there is a `batch`.
  std::vector<std::uint64_t> tickets;  // One for each run of rows,
  std::vector<std::uint32_t> counts;   // which has this many.
  std::vector<Token> causes;
  std::vector<std::uint32_t> effects;
  std::vector<Uptime> arrivals;
  SharedBytes batch;                      // The body of the batch that saves these records.
  std::vector<std::uint32_t> before_due;  // Its rows with that flag, which no batch carries.
};

// One for each row. Of an entry that this run wrote, or that has been decoded.
void list_tickets(const StoredBody& stored, std::vector<std::uint64_t>& tickets);

// It has passed its checksums, and its records are still encoded.
struct StoredEntry {
  SpoolLabel label;
  StoredBody stored;

  Result<SpoolBody> decode() const;
};

// Fills in the label's fields for the body. `batch`, unless it is empty, is the body that the
// records have been encoded as, and stands for them. `named` marks by id the sensors that the file
// has. `scratch` is borrowed.
void encode_entry(SpoolLabel label, RunTable& records, const SharedBytes& batch,
                  std::vector<bool>& named, Records& scratch, Bytes& out);

// These block, and move `offset` past what they have read.
Result<SpoolLabel> read_label(File& file, std::uint64_t& offset);
Result<StoredEntry> read_stored_entry(File& file, std::uint64_t& offset);
Result<SpoolBody> read_entry(File& file, std::uint64_t& offset);

// Where the first sound label at or after `offset` is, or else `end`. It blocks.
Result<std::uint64_t> find_entry(File& file, std::uint64_t offset, std::uint64_t end);

}  // namespace freezeframe::gateway
