// Reads an ordinary batch once, as it arrives, for all that will be needed of it.
//
// In a steady stream each batch has a later record of every sensor in the one before, and so
// **supersedes** it: no picture from then on, and no sensor's last key, needs the earlier one. With
// its digest noted too, most batches are never decoded at all.
#pragma once

#include <map>

#include "wire/query.h"

namespace freezeframe::storage {

class Skimmer {
 public:
  struct Skim {
    std::uint32_t saved = 0;
    DigestSum digest;
    std::uint64_t supersedes = 0;  // The number of an earlier batch of the stream, or zero.
  };

  // Nothing, unless the batch is valid, and has only saved records, of one layout.
  std::optional<Skim> skim(const Batch& batch);

  void forget(StreamId stream) { last_.erase(stream); }

 private:
  struct Coverage {
    std::uint64_t number = 0;
    Instant greatest;
    std::uint32_t session = 0;
    std::uint64_t least_sensor = 0;
    std::vector<std::uint8_t> has;  // For each sensor from that one on. Empty if not known.

    bool includes(const Coverage& other) const;
  };

  std::map<StreamId, Coverage> last_;
  Coverage next_;
  Records rows_;
};

}  // namespace freezeframe::storage
