// An entry that changes a dataset has its whole head, with every hold, trigger and group. So it is
// stored and sent packed: as its difference from the last such entry of that dataset.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

// The last packed entry of each dataset. Give it every packed entry of a log, in order.
class EntryChains {
 public:
  // `plain` is the entry's encoding. It comes back as it is if packing would not pay.
  Bytes pack(const Entry& entry, Bytes plain);

  // Safe on any bytes. An entry that is not packed comes back as it is.
  Result<SharedBytes> unpack(const SharedBytes& stored);

  // Unpacks the log's entry at that place, for a caller that may have begun in the middle.
  Result<SharedBytes> unpack_at(std::span<const SharedBytes> log, std::size_t place);

 private:
  struct Last {
    SharedBytes plain;
    std::uint8_t depth = 0;
  };

  std::map<GroupId, Last> last_;  // By the dataset's anchor.
};

// Of the entry's plain encoding, which is how clients of any release know it.
std::uint64_t checksum_of_entry(const SharedBytes& stored);

// As far as it is sound.
std::vector<SharedBytes> unpacked(std::vector<SharedBytes> log);

}  // namespace freezeframe::directory
