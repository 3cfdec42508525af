// Events, a span at a time. Nodes find those of plain thresholds, and pass over the blocks that
// have none. For an expression the reader takes all the records, and watches a derived channel.
#pragma once

#include "client/derived_reads.h"
#include "reader/events.h"

namespace freezeframe::reads {

// The last instant up to `to` that has the names and tags of the one just after `from`.
Instant end_of_labels(const Dataset& dataset, Instant from, Instant to);

class EventWalk {
 public:
  using Each = EventStream::Each;

  enum class Manner : std::uint8_t {
    one_span,  // By the names and tags of its end.
    // Each event goes by those of its own instant, so it does not matter where the spans end. Once
    // a sensor has fitted, there may be times at which none does.
    following,
    // The same for a trigger, which no sensor may stop. One that does not fit is left out, and a
    // value that meets the condition begins it unless the one before is known to have met it.
    watching,
  };

  EventWalk(Reader& reader, Instant from, std::vector<std::string> conditions, ReadOptions options,
            Manner manner);

  // Whether a watcher of whole names waits for all groups, lest a device has got a new sensor.
  bool awaits_new_kin() const;
  // From now on it does not, and so may miss that sensor's first events.
  void await_no_new_kin() { kin_ = Kin::registered; }

  // As those of an EventStream.
  Result<> read_to(Instant to, const Each& each);
  Result<Instant> stable() const;
  Instant position() const { return position_; }

  // It then reads only its classes' own groups, since others may be down. Only the events that
  // `holds_in_all_classes` are sure.
  void keep_to_own_groups() { options_.own_groups_only = true; }

  // As those of an EventFinder. Call the first before any read, and the second after a whole one.
  void give_every_first_value() { gives_every_first_value_ = true; }
  void for_each_state(const EventFinder::EachState& each) const { finder_.for_each_state(each); }

  // Whether a read of all classes is sure to have this event, which is being given. One of a sensor
  // that has changed class may follow a value in another.
  Result<bool> holds_in_all_classes(const Event& event);

  // The rest is of the last span.
  bool watches_any() const { return !finder_.sensors().empty(); }
  // Why it watches no sensor, or leaves some out.
  const std::optional<Error>& misfit() const { return misfit_; }
  Duration looks_back() const { return derivation_ ? derivation_->looks_back : Duration(); }

 private:
  struct Search {
    DerivationPtr derivation;
    EventFinder finder;
    std::optional<Error> misfit;
  };

  ReadOptions needed() const;  // What selects the sensors that it watches or names.
  Result<> take_choice(const ChoicePtr& choice, Instant to);
  bool has_same_sensors(const Choice& other) const;
  Result<Search> make_search(const Choice& choice, bool is_lenient, const Unrecorded& unnamed);
  Result<DerivationPtr> derive(const Choice& choice, const std::vector<derive::Wanted>& definitions,
                               bool is_lenient);
  Result<> read_part(Instant to, const Each& each);
  Result<> find_events(Instant to, const DerivationPtr& derivation, const Each& each);
  auto with_classes_needed(const auto& read) const;
  Result<> changes(RangeQuery query, const DerivationPtr& derivation,
                   const EventFinder::Take& take);
  Result<> look_back(const DerivationPtr& derivation, RangeQuery query,
                     const EventFinder::Take& take);
  Result<std::shared_ptr<const Records>> picture(const DerivationPtr& derivation, Instant at,
                                                 std::vector<SensorId> sensors);

  Reader& reader_;
  DatasetReads& reads_;
  DerivedReads& derived_;
  const std::vector<std::string> conditions_;
  ReadOptions options_;  // Its `classes_at` is that of the part that is being read.
  const std::optional<Instant> classes_at_;  // As the caller gave it.
  const Manner manner_;
  Kin kin_;
  Instant position_;
  ChoicePtr choice_;  // That the next three were made for.
  DerivationPtr derivation_;
  EventFinder finder_;  // It stands at the position.
  std::optional<Error> misfit_;
  bool has_fitted_ = false;
  bool gives_every_first_value_ = false;
  std::size_t given_ = 0;  // Events past the position, by calls that then failed.
};

}  // namespace freezeframe::reads
