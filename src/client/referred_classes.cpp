#include "client/referred_classes.h"

namespace freezeframe::reads {
namespace {

class ClassCheck : public std::enable_shared_from_this<ClassCheck> {
 public:
  ClassCheck(DatasetReads& reads, derive::DerivationPtr derivation, Instant start, Instant to,
             ReadOptions options, Reader::Done<void> done)
      : reads_(reads),
        derivation_(std::move(derivation)),
        start_(start),
        to_(to),
        options_(std::move(options)),
        done_(std::move(done)),
        in_doubt_(derivation_->with_references({})) {}

  // The first answer also shows that the catalogue knows the classes at the span's end.
  void begin() { ask(to_, options_.classes, &ClassCheck::take_moves); }

 private:
  using Step = Result<> (ClassCheck::*)(const Dataset&, const Parts&);

  struct Past {
    std::optional<Instant> left;        // The classes, for the last time.
    Instant recorded = Instant::min();  // In them, for the last time by the start.
  };

  void ask(Instant at, const std::vector<std::string>& classes, Step step) {
    if (in_doubt_.empty()) return done_({});
    ReadTerms terms = terms_of(options_);
    terms.classes.names = classes;
    terms.classes.with_departed = true;
    reads_.gather(
        PictureQuery{.at = at, .sensors = in_doubt_, .revision = reads_.revision_for(options_)},
        terms, [self = shared_from_this(), step](const Result<Parts>& parts) {
          const Result<> taken =
              parts ? (*self.*step)(*self->reads_.dataset(), *parts) : fail(parts.error());
          if (!taken) self->done_(taken);
        });
  }

  Result<> take_moves(const Dataset& dataset, const Parts& parts) {
    TRY(check_references(dataset, *derivation_, to_, options_));
    // A member's records are read wherever they lie.
    const auto roll =
        ClassHistory(dataset).roll(options_.classes, options_.classes_at.value_or(to_));
    std::erase_if(in_doubt_,
                  [&](SensorId id) { return !options_.own_groups_only && roll.is_member(id); });
    for (const SensorId id : in_doubt_) {
      if (!dataset.is_in(options_.classes, dataset.find(id)->home()))
        pasts_[id].left = beginning_of_time;
    }
    for (const Part& part : parts) {
      for (const MovedSensor& move : part.answer.content.moves) {
        if (move.after >= to_ || dataset.is_in(options_.classes, move.group)) continue;
        std::optional<Instant>& left = pasts_[move.sensor].left;
        left = std::max({left.value_or(move.after), move.after, move.last});
      }
    }
    std::erase_if(in_doubt_, [this](SensorId id) { return !pasts_[id].left; });
    if (start_ == beginning_of_time) return take_start(dataset, {});
    ask(start_, options_.classes, &ClassCheck::take_start);
    return {};
  }

  Result<> take_start(const Dataset& /*dataset*/, const Parts& parts) {
    Records last;
    for (const Part& part : parts) {
      TRY(decode_picture(part.answer, last));
      for (std::size_t row = 0; row < last.size(); ++row) {
        Instant& recorded = pasts_[last.sensor[row]].recorded;
        recorded = std::max(recorded, last.stamp[row]);
      }
    }
    std::erase_if(in_doubt_, [this](SensorId id) { return pasts_[id].recorded > pasts_[id].left; });
    ask(to_, {}, &ClassCheck::take_others);
    return {};
  }

  Result<> take_others(const Dataset& dataset, const Parts& parts) {
    const std::vector<SensorId> states = derivation_->states();
    Records last;
    for (const auto& [question, answer] : parts) {
      if (dataset.is_in(options_.classes, question.group)) continue;
      TRY(decode_picture(answer, last));
      for (std::size_t row = 0; row < last.size(); ++row) {
        const SensorId id = last.sensor[row];
        if (last.stamp[row] > (std::ranges::count(states, id) > 0 ? pasts_[id].recorded : start_))
          return needs_class(*derivation_->dataset, id, question.group);
      }
    }
    done_({});
    return {};
  }

  DatasetReads& reads_;
  derive::DerivationPtr derivation_;
  Instant start_;
  Instant to_;
  ReadOptions options_;
  Reader::Done<void> done_;
  std::vector<SensorId> in_doubt_;
  std::map<SensorId, Past> pasts_;
};

}  // namespace

tl::unexpected<Error> needs_class(const Dataset& dataset, SensorId sensor, GroupId group) {
  const Sensor& named = *dataset.find(sensor);
  return fail(ErrorCode::usage, "`of` names '{0}', which {1} in the class '{2}': add --class {2}",
              named.name, dataset.class_of(named.group) == dataset.class_of(group) ? "is" : "was",
              dataset.class_of(group));
}

Result<> check_references(const Dataset& dataset, const derive::Derivation& derivation, Instant at,
                          const ReadOptions& options) {
  if (options.classes.empty()) return {};
  at = options.classes_at.value_or(at);
  const ClassHistory history(dataset);
  const ClassHistory::Roll roll = history.roll(options.classes, at);
  for (const derive::Reference& reference : derivation.references) {
    if (!roll.is_other(reference.sensor)) continue;
    for (const LatenessClass& each : dataset.all_classes()) {
      if (history.roll({&each.name, 1}, at).is_member(reference.sensor))
        return needs_class(*derivation.dataset, reference.sensor,
                           dataset.groups_in(each.name).front());
    }
  }
  return {};
}

void check_referred_classes(DatasetReads& reads, const derive::DerivationPtr& derivation,
                            Instant start, Instant to, const ReadOptions& options,
                            Reader::Done<void> done) {
  std::make_shared<ClassCheck>(reads, derivation, start, to, options, std::move(done))->begin();
}

}  // namespace freezeframe::reads
