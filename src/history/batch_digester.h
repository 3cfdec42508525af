// Reads an ordinary batch once, as it arrives, for all that will be needed of it.
//
// In a steady stream the next few batches have a later record of every sensor in this one, and so
// **supersede** it: no picture from then on, and no sensor's last key, needs it. With its digest
// noted too, most batches are never decoded at all.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "wire/query.h"

namespace freezeframe::storage {

class BatchDigester {
 public:
  struct Superseded {
    std::uint64_t number = 0;
    Instant at;  // The greatest stamp of the batches that did it.
  };

  struct Digested {
    std::uint32_t saved = 0;
    DigestSum digest;
    boost::container::small_vector<Superseded, 4> superseded;  // Now that this one has come.
    bool steady = false;  // This batch, or one just before it, has superseded some.
  };

  // Nothing, unless the batch is valid, and has only saved records, of one layout.
  std::optional<Digested> digest(const Batch& batch);

  void forget(StreamId stream) { streams_.erase(stream); }

 private:
  struct Coverage {
    std::uint64_t number = 0;
    Instant greatest;
    std::uint32_t session = 0;
    std::uint64_t least_sensor = 0;
    std::vector<std::uint8_t>
        has;  // For each sensor from that one on, until it has a later record.
    Instant struck_through = beginning_of_time;

    std::pair<std::uint64_t, std::uint64_t> seqs;  // The least and the greatest, in session 0.

    bool is_counted_on_by(const Coverage& later) const;

    // Strikes out the sensors of a later batch, and returns whether none is left.
    bool strike(const Coverage& later);
  };

  // The sensors that have had a record of one count.
  struct Met {
    std::uint64_t least_sensor = 0;
    std::vector<std::uint8_t> has;

    // Returns whether any of them is new.
    bool add(const Coverage& batch);
  };

  struct Waiting {
    std::vector<Coverage> batches;  // Those that may yet be superseded, oldest first.
    std::uint64_t steady_through = 0;
    std::map<std::pair<std::uint32_t, bool>, Met> met;  // By session, and whether automatic.
  };

  bool may_begin_a_count(Waiting& waiting) const;
  void supersede(const Batch& batch, Waiting& waiting, Digested& digested);

  std::map<StreamId, Waiting> streams_;
  Coverage next_;
};

}  // namespace freezeframe::storage
