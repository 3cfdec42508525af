// Reads with derived channels. Nodes know nothing of those: the reader fetches whole records, from
// a little before the span, and works them out itself.
#pragma once

#include <deque>
#include <mutex>

#include "client/dataset_reads.h"
#include "client/derive/derivation.h"
#include "client/long_jobs.h"

namespace freezeframe::reads {

using derive::DerivationPtr;
using EachPage = std::function<Result<>(const Records&)>;

Result<std::vector<derive::Wanted>> definitions_in(const ReadOptions& options);

// For the whole records of just those sensors.
ReadOptions whole_records_of(std::vector<SensorId> sensors, ReadOptions options);

// The start of the span whose records may bear on one at `stamp`.
Instant looking_back_from(Instant stamp, const derive::Derivation& derivation);

// The instant whose picture says how things stand at the start of a span. A restore's lost span has
// no record, so one that starts at its end goes by the picture before it.
Instant pictured_start(Instant from, const Dataset& dataset, const ReadOptions& options);

// Thread-safe.
class DerivedReads {
 public:
  explicit DerivedReads(DatasetReads& reads) : reads_(reads) {}

  // It is the same object for as long as nothing changes, so that printers keep their columns.
  Result<DerivationPtr> derivation_of(const ChoicePtr& choice, const ReadOptions& options);

  // The catalogue that the caller gets with that choice, whether or not anything is derived.
  Result<CatalogView> view_of(const ChoicePtr& choice, const ReadOptions& options);

  // From here on, options that ask for late records have their revision.
  void read_at(Instant at, const ReadOptions& options, Reader::Done<Picture> done);
  void collect(Instant from, Instant to, const ReadOptions& options, Reader::Done<Records> done);
  void collect(const DerivationPtr& derivation, const std::vector<SensorId>& sensors, Instant from,
               Instant to, const ReadOptions& options, Reader::Done<Records> done);

  // From the records of one picture alone, for when those around them are gone.
  void collect_pictured(const derive::DerivationPtr& derivation,
                        const std::vector<SensorId>& sensors, Instant at,
                        const ReadOptions& options, Reader::Done<Records> done);
  Result<> read_range(const DerivationPtr& derivation, const std::vector<SensorId>& sensors,
                      Instant from, Instant to, const ReadOptions& options, const EachPage& each);

  // A held picture that `is_shown` as an answer is refused, if a value that it once had is gone.
  void add_to_picture(const DerivationPtr& derivation, const Picture& whole,
                      const ReadOptions& options, Reader::Done<Picture> done,
                      bool is_shown = false);
  Result<> summarise(const DerivationPtr& derivation, const SummaryQuery& query,
                     const ReadOptions& options,
                     const std::function<Result<>(const Summary&)>& each);

  LongJobs jobs;

 private:
  using Derived = std::shared_ptr<derive::Deriver>;

  void prepare(Instant at, const ReadOptions& options, Reader::Done<DerivationPtr> done);
  void start_deriver(const DerivationPtr& derivation, Instant from, Instant to,
                     const ReadOptions& options, Reader::Done<Derived> done);
  void learn_states(const DerivationPtr& derivation, Instant from, const ReadOptions& options,
                    Reader::Done<Derived> done);

  struct Kept {
    ChoicePtr choice;
    std::vector<std::string> definitions;
    std::vector<std::string> channels;
    Selection referable;
    DerivationPtr derivation;
  };

  DatasetReads& reads_;
  std::mutex mutex_;
  std::deque<Kept> kept_;
};

}  // namespace freezeframe::reads
