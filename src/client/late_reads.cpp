// The steps that choose a revision, and read the view with late records at it.
#include <set>

#include "client/dataset_reads.h"
#include "client/timing.h"
#include "reader/late.h"
#include "reader/lost_labels.h"
#include "runtime/clock.h"

namespace freezeframe::reads {
namespace {

// A picture that is being read before it is known to be wanted.
class GuessedPicture : public std::enable_shared_from_this<GuessedPicture> {
 public:
  Reader::Done<Picture> take_guess() {
    return [self = shared_from_this()](Result<Picture> picture) {
      self->picture_ = std::move(picture);
      self->arrive();
    };
  }

  void then(Reader::Done<Picture> done) {
    done_ = std::move(done);
    arrive();
  }

 private:
  void arrive() {
    if (arrived_.exchange(true)) done_(std::move(picture_));
  }

  Result<Picture> picture_;
  Reader::Done<Picture> done_;
  std::atomic<bool> arrived_ = false;
};

// The newest late records take the dataset's lateness to become final.
ReadOptions with_time_to_settle(ReadOptions options, const Dataset& dataset) {
  options.wait = std::min<Duration>(options.wait, for_ever) +
                 dataset.longest_lateness(options.classes) + freezeframe::timing::revision_slack;
  return options;
}

}  // namespace

Revision DatasetReads::revision_for(const ReadOptions& options) const {
  return options.revision && !dataset()->archive ? options.revision : std::nullopt;
}

void DatasetReads::pin(Instant to, ReadOptions options, Done<ReadOptions> done) {
  if (options.revision) {
    const Result<> valid = check_instant(*options.revision);
    return done(valid ? Result<ReadOptions>(std::move(options)) : fail(valid.error()));
  }
  const DatasetPtr known = dataset();
  if (options.with_late && known->archive) options.revision = to;
  if (!options.with_late || known->archive) return done(std::move(options));
  done = admit(to, std::move(done));
  if (!done) return;
  const ReadTerms terms = terms_of(options);
  const auto find = [this, to, terms, options, done](Selection asked) {
    find_revision(gatherer, to, std::move(asked), terms,
                  [pinned = with_time_to_settle(options, *dataset()),
                   done](Result<Instant> revision) mutable {
                    if (!revision) return done(fail(std::move(revision.error())));
                    pinned.revision = *revision;
                    done(std::move(pinned));
                  });
  };
  const Wanted wanted = wanted_by(options);
  // The sensors that its expressions name may be in any group.
  if (!wanted.referred.empty()) return find(options.referable);
  if (options.sensors || !known->has_names(options.filter)) return find(wanted.ids);
  // At that instant the names may have been those of other sensors, in other groups.
  matcher_.match(wanted, to, terms, [find, done](Result<ChoicePtr> choice) {
    choice ? find((*choice)->sensors) : done(fail(std::move(choice.error())));
  });
}

Result<std::shared_ptr<Scan>> DatasetReads::scan_rejected(Instant from, Instant to,
                                                          const ReadOptions& options) {
  TRY(fetch_sensors(wanted_by(options)));
  const auto check_labels_kept = [&]() -> Result<> {
    if (options.sensors) return {};
    return LabelsUse{names_of(to, options)}.check_classes(*dataset(), options.classes);
  };
  if (!needs_catalog(options)) {
    TRY(check_labels_kept());
    return scan_logged(TRY(cover_known(options)).range(from, to), options);
  }
  LabelsShown labels;
  if (const DatasetPtr before = dataset(); !options.classes.empty() && !before->archive) {
    Selection asked = wanted_by(options).ids;
    if (const DatasetPtr named = view(before, to, options);
        !asked && named->has_names(options.filter))
      asked = named->select({options.filter.globs});
    labels = labels_shown_in(TRY(gather(revision_query(to, asked), terms_of(options)).get()));
  }
  const bool confirmed = refresh();
  TRY(check_not_dropped());
  TRY(check_labels_kept());
  if (!knows_arrivals(*dataset(), labels)) return catalog_too_old();
  if (!confirmed && !options.sensors && !view(dataset(), to, options)->has_names(options.filter)) {
    TRY(check_knows_rejected(from, to, options));
  }
  const DatasetPtr known = dataset();
  Result<Covered> covered = cover_known(options, to);
  if (!confirmed && needs_catalog(options)) {
    const Result<ChoicePtr> choice = choose_known(options, to);
    const std::optional<Error> why = choice ? (*choice)->unmatched : choice.error();
    if (why && why->code == ErrorCode::not_found && (!choice || (*choice)->sensors.empty())) {
      return fail(ErrorCode::unavailable, "the directory is silent, and by an older catalogue {}",
                  why->message);
    }
  }
  auto found = TRY(scan_logged(TRY(std::move(covered)).range(from, to), options));
  // The groups that were asked have told of any change of their sensors' names.
  if (!confirmed && !knows_labels_in(options.classes, *known, labels_heard()))
    return catalog_too_old();
  return found;
}

// A writer hears of a verdict before the replicas know that it is final. So two of each group say
// what they hold, and the list waits until the fate of that is known.
Result<std::shared_ptr<Scan>> DatasetReads::scan_logged(RangeQuery range,
                                                        const ReadOptions& options) {
  LateQuery query{std::move(range)};
  const DatasetPtr known = dataset();
  if (known->archive) return scan(std::move(query), options);
  if (options.logged_after) {
    if (!options.revision) return fail(ErrorCode::usage, "`logged_after` needs a revision");
    TRY(check_span(*options.logged_after, *options.revision));
    query.want = LateQuery::Want::logged_entries;
    query.logged = {*options.logged_after, *options.revision};
    for (const GroupId group : known->groups) query.awaited.push_back({group, query.logged.to});
  } else {
    const LateQuery held = revision_query(query.range.to, query.range.sensors);
    query.awaited = logged_in(TRY(gather(held, terms_of(options)).get()));
  }
  return scan(std::move(query), with_time_to_settle(options, *known));
}

// No notice names the sensors that have only `future` entries, so the entries themselves are read.
Result<> DatasetReads::check_knows_rejected(Instant from, Instant to, const ReadOptions& options) {
  const auto all = TRY(scan_logged({.from = from, .to = to}, options));
  return stream(*all, to, [&](const Scan::Page& page) -> Result<> {
    if (page.records.empty()) return {};
    const SensorId newest = std::ranges::max(page.records.sensor);
    if (dataset()->find(newest) == nullptr) TRY(dataset_with({&newest, 1}));
    return {};
  });
}

Result<std::vector<SensorId>> DatasetReads::late_sensors(LateQuery::Want want, Instant from,
                                                         Instant to, const ReadOptions& given) {
  if (dataset()->archive) return {};
  const ReadOptions options = of_final_view(given);
  const Selection chosen = TRY(cover(to, options)).sensors;
  // A new sensor may match that has only late records, and then nothing has shown that it is new.
  const bool may_lack =
      chosen && !options.sensors && !view(dataset(), to, options)->has_names(options.filter);
  const LateQuery query{
      {.from = from, .to = to, .sensors = may_lack ? Selection() : chosen, .records_max = 1}, want};
  const Parts parts = TRY(gather(query, terms_of(options)).get());
  std::vector<SensorId> sensors = late_sensors_in(parts);
  if (may_lack && !sensors.empty()) {
    TRY(dataset_with(sensors));
    const std::vector<SensorId> all = *TRY(cover(to, options)).sensors;
    std::erase_if(sensors, [&](SensorId id) { return !std::ranges::binary_search(all, id); });
  }
  TRY(drop_outdated(sensors, late_of_moved_sensors(parts), to, options));
  return sensors;
}

Result<> DatasetReads::drop_outdated(std::vector<SensorId>& sensors,
                                     const std::map<SensorId, RangePosition>& late, Instant at,
                                     const ReadOptions& options) {
  PictureQuery query{.at = at, .sensors = sensors};
  std::erase_if(*query.sensors, [&](SensorId id) { return !late.contains(id); });
  if (query.sensors->empty()) return {};
  const Picture picture = TRY(
      launch<Picture>([&](auto done) { read_picture(query, terms_of(options), {}, done); }).get());
  const Records& saved = *picture.records;
  std::set<SensorId> outdated;
  for (std::size_t row = 0; row < saved.size(); ++row) {
    const auto own = late.find(saved.sensor[row]);
    if (own != late.end() && position_of(saved, row) >= own->second) outdated.insert(own->first);
  }
  std::erase_if(sensors, [&](SensorId id) { return outdated.contains(id); });
  return {};
}

void DatasetReads::read_with_late(Instant at, const ReadOptions& options, Done<Picture> done) {
  const auto race = std::make_shared<GuessedPicture>();
  const Uptime began = steady_now();
  ReadOptions guess = options;
  guess.revision = std::max(at, last_revision_.load());
  if (!options.revision) read_at(at, guess, false, race->take_guess());
  pin(at, options, [=, this, guesses = !options.revision](Result<ReadOptions> pinned) {
    if (!pinned) return done(fail(pinned.error()));
    const auto read = [=, this] {
      ReadOptions rest = *pinned;
      rest.wait -= steady_now() - began;
      read_at(at, rest, false, [=, this](Result<Picture> picture) {
        if (picture && guesses) last_revision_ = *picture->revision;
        done(std::move(picture));
      });
    };
    if (!guesses || pinned->revision > guess.revision) return read();
    race->then([=](Result<Picture> picture) { picture ? done(std::move(picture)) : read(); });
  });
}

}  // namespace freezeframe::reads
