// An entry that changes a dataset has its whole head, with every hold, trigger and group. So it is
// stored and sent packed: as its difference from the last such entry of that dataset.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

// The last packed entry of each dataset. Give it every packed entry of a log, in order.
struct EntryChains {
  struct Last {
    SharedBytes plain;
    std::uint8_t depth = 0;
  };

  // `plain` is the entry's encoding. It comes back as it is if packing would not pay.
  Bytes pack(const Entry& entry, Bytes plain);

  // Safe on any bytes. An entry that is not packed comes back as it is.
  Result<SharedBytes> unpack(const SharedBytes& stored);

  std::map<GroupId, Last> last;  // By the dataset's anchor.
};

// Unpacks entries from the middle of a log.
class Unpacking {
 public:
  // Of those entries it takes as many as make about `bytes_max` once they are plain.
  Unpacking(std::vector<SharedBytes> stored, std::size_t bytes_max);

  // While this is true, give it the entries before those, going backwards.
  bool needs_earlier() const { return !needed_.empty(); }
  void take_earlier(const SharedBytes& stored);

  std::vector<SharedBytes> finish();

 private:
  std::vector<SharedBytes> stored_;
  std::vector<SharedBytes> earlier_;
  std::map<GroupId, std::uint8_t> needed_;  // How many more of each chain.
};

// Of the entry's plain encoding, which is how clients of any release know it.
struct EntrySummary {
  std::uint64_t checksum = 0;
  std::size_t plain_size = 0;
};
EntrySummary summary_of_entry(ByteSpan stored);
inline std::uint64_t checksum_of_entry(const SharedBytes& stored) {
  return summary_of_entry(stored.span()).checksum;
}

// As far as it is sound.
std::vector<SharedBytes> unpacked(std::vector<SharedBytes> log);

}  // namespace freezeframe::directory
