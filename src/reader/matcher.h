// Turns names, patterns and tags into ids, for one instant.
//
// The catalogue in hand may be old, and the directory may be down or deposed. So the groups judge
// it: each says, once the instant is stable, which sensor is its newest and when the labels of one
// of its sensors last changed. Only a catalogue that knows as much is used.
//
// It may also have sensors that came after the instant, and nothing says when. So a sensor with no
// record by then must not change what else is selected, as its name would if that is a pattern.
// Nor must its channels fail an alias or an expression.
#pragma once

#include "reader/choice.h"
#include "reader/gatherer.h"
#include "reader/lost_labels.h"

namespace freezeframe::reads {

// Any thread may call it. It must outlive the reads.
class Matcher {
 public:
  using Done = std::function<void(Result<ChoicePtr>)>;

  // `latest` gives the dataset as the gatherer's dispatcher last fetched it.
  Matcher(Gatherer& gatherer, std::function<DatasetPtr()> latest)
      : gatherer_(gatherer), latest_(std::move(latest)) {}

  // With a revision, the sensors that have only late records count too.
  void match(Wanted wanted, Instant at, const ReadTerms& terms, Done done, Revision revision = {});

  Chooser& chooser() { return chooser_; }

 private:
  struct Match;
  using MatchPtr = std::shared_ptr<Match>;

  void ask_groups(const MatchPtr& match);
  void catch_up(const MatchPtr& match);
  void update(Match& match);
  void finish(const MatchPtr& match);
  void judge_namesakes(const MatchPtr& match, const DatasetPtr& view,
                       std::vector<SensorId> sensors);
  void judge_newcomers(const MatchPtr& match);
  void seek_newest_recorded(const MatchPtr& match, std::vector<SensorId> sensors,
                            std::vector<SensorId> older);
  void conclude(const MatchPtr& match, SensorId unrecorded);
  void choose_again(const MatchPtr& match, Unrecorded unrecorded);

  Gatherer& gatherer_;
  std::function<DatasetPtr()> latest_;
  Chooser chooser_;
  std::mutex mutex_;
  // By the classes that were read, so that a watch need not ask each time.
  std::map<std::vector<std::string>, std::map<SensorId, Instant>> recorded_by_;
  std::map<std::vector<std::string>, std::map<SensorId, Instant>> recorded_in_classes_by_;
};

// As `Dataset::knows_labels`, for a read of these classes. It waits for no other class's sensors.
bool knows_labels_in(std::span<const std::string> classes, const Dataset& dataset,
                     std::uint64_t version, std::span<const SensorId> among = {});

// By all that the gatherer's groups have shown.
bool lacks_a_loss(const Dataset& dataset, Gatherer& gatherer);

// Each waits a fifth of a second for the directory. A large catalogue may need several.
constexpr unsigned fetches_max = 5;

// What to say when those were not enough.
tl::unexpected<Error> catalog_too_old();

LabelsShown labels_shown_in(const Parts& parts);

// Whether the catalogue has each sensor that has come to those groups from another class. Even the
// newest may not, if the directory has lost changes.
bool knows_arrivals(const Dataset& dataset, const LabelsShown& shown);

}  // namespace freezeframe::reads
