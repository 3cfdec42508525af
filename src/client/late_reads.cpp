// The steps that choose a revision, and read the view with late records at it.
#include "client/dataset_reads.h"
#include "client/timing.h"
#include "reader/late.h"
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
  Selection asked = wanted_by(options).ids;
  if (!asked && known->has_names(options.filter)) asked = known->select({options.filter.globs});
  const ReadTerms terms = terms_of(options);
  options.wait = std::min<Duration>(options.wait, for_ever) + known->lateness +
                 freezeframe::timing::revision_slack;
  find_revision(gatherer, to, std::move(asked), terms,
                [options, done = std::move(done)](Result<Instant> revision) mutable {
                  if (!revision) return done(fail(std::move(revision.error())));
                  options.revision = *revision;
                  done(std::move(options));
                });
}

Result<std::vector<SensorId>> DatasetReads::late_sensors(LateQuery::Want want, Instant from,
                                                         Instant to, const ReadOptions& options) {
  if (dataset()->archive) return {};
  const Selection sensors = TRY(cover(to, of_final_view(options))).sensors;
  const LateQuery query{{.from = from, .to = to, .sensors = sensors, .records_max = 1}, want};
  return late_sensors_in(TRY(gather(query, terms_of(options)).get()));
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
