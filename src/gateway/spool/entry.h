// The bytes of one entry of the spool: the records of a parcel, behind a label that a restart can
// read alone.
#pragma once

#include "gateway/records/parcel.h"

namespace freezeframe::gateway {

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
};

// An entry's body, decoded.
struct SpoolBody {
  Records records;
  std::vector<std::uint64_t> tickets;
  std::vector<Token> causes;
  std::vector<std::uint32_t> effects;  // For each cause, its row.

  void add_to(RunTable& table, Layouts& layouts, bool with_tickets,
              const std::function<bool(SensorId)>& only) const;
};

// Fills in the label's fields for the body. `scratch` is borrowed.
void encode_entry(SpoolLabel label, RunTable& records, Records& scratch, Bytes& out);

// These block, and move `offset` past what they have read.
Result<SpoolLabel> read_label(File& file, std::uint64_t& offset);
Result<SpoolBody> read_entry(File& file, std::uint64_t& offset);

}  // namespace freezeframe::gateway
