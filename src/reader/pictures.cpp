#include "reader/pictures.h"

#include <atomic>

#include "base/check.h"
#include "base/fail.h"
#include "reader/asked_ahead.h"
#include "reader/last_picture.h"

namespace freezeframe::reads {
namespace {

// Tables being filled at once. When a stall leaves more reads than that in flight, the rest keep
// their parts encoded until the end.
constexpr std::size_t early_frames_max = 32;
constexpr std::size_t few_in_flight = 3;

// Parts of more bytes than this take a tenth of a millisecond to put together.
constexpr std::size_t quick_bytes_max = 128 << 10;

std::size_t bytes_in(const Parts& parts) {
  std::size_t bytes = 0;
  for (const Part& part : parts) {
    const auto* picture = std::get_if<PictureAnswer>(&part.answer.content.body);
    bytes += picture != nullptr ? picture->records.size() : 0;
  }
  return bytes;
}

// One that names a replica is a check of that replica.
bool is_of_a_series(const PictureQuery& query, const ReadTerms& terms) {
  return !query.sensors && !query.last_only && !query.revision && !terms.replica && !terms.ahead &&
         !terms.frontier_only && query.at > beginning_of_time && query.at < end_of_time;
}

}  // namespace

class Pictures::Assembly final : public Receiver, public std::enable_shared_from_this<Assembly> {
 public:
  Assembly(Dispatcher& dispatcher, std::shared_ptr<Frames> frames, const PictureQuery& query,
           Done done, std::function<void()> gathered)
      : dispatcher_(dispatcher),
        frames_(std::move(frames)),
        at_(query.at),
        full_(!query.sensors),
        done_(std::move(done)),
        gathered_(std::move(gathered)) {
    ++frames_->in_flight;
  }

  ~Assembly() override {
    --frames_->in_flight;
    frames_->filling_early -= early_ ? 1 : 0;
  }

  void offer_to(std::shared_ptr<LastPicture> last, Bytes asked) {
    last_ = std::move(last);
    kept_ = {at_, std::move(asked)};
  }

  void begin(const Parts& parts) override {
    guess_.reset();
    picture_.reset();
    placed_.assign(parts.size(), 0);
    decoded_.clear();
    decoded_.resize(parts.size());
    first_part_ = std::make_unique<std::once_flag>();
  }

  Result<> take(std::size_t part, const Answer& answer) override {
    if (!full_) return {};
    std::call_once(*first_part_, [this] {
      // Finding new memory here overlaps the wait for the other parts, but delays other pictures.
      const bool would_delay = frames_->in_flight > few_in_flight && frames_->exhausted();
      if (would_delay || (!early_ && frames_->filling_early >= early_frames_max)) return;
      guess();
      if (picture_) frames_->filling_early += std::exchange(early_, true) ? 0 : 1;
    });
    return picture_ ? place(part, answer) : Result<>();
  }

  void finish(Result<Parts> parts) override {
    if (!parts && last_) last_->forget();
    if (!parts) return done_(fail(std::move(parts.error())));
    if (gathered_) gathered_();
    if (all_placed() || bytes_in(*parts) <= quick_bytes_max) return give(*parts);
    // The Asker that is furthest behind finishes every picture, and this would keep it behind.
    dispatcher_.offload(
        [self = shared_from_this(), parts = std::move(*parts)] { self->give(parts); });
  }

 private:
  void give(const Parts& parts) {
    Result<std::shared_ptr<const Records>> picture = assemble(parts);
    if (picture && last_ && last_->is_worth_keeping(**picture, kept_.at)) {
      last_->keep({kept_.at, std::move(kept_.asked), LastPicture::form_of(parts), *picture});
    }
    done_(std::move(picture));
  }

  // As late as can be, since a read may be asked long before its instant.
  void guess() {
    ShapePtr shape = full_ ? frames_->shape_near(at_) : nullptr;
    if (!shape || shape->parts() != placed_.size()) return;
    guess_ = std::move(shape);
    picture_ = frames_->borrow(guess_);
  }

  bool all_placed() const { return std::ranges::count(placed_, 0) == 0; }

  Result<> place(std::size_t part, const Answer& answer) {
    thread_local Records decoded;
    TRY(decode_picture(answer, decoded));
    if (guess_->fits(part, decoded)) {
      guess_->place(part, decoded, *picture_);
      placed_[part] = 1;
    } else {
      decoded_[part] = std::make_unique<Records>(decoded);
    }
    return {};
  }

  Result<std::shared_ptr<const Records>> assemble(const Parts& parts) {
    if (!picture_) {
      guess();
      for (std::size_t part = 0; picture_ && part < parts.size(); ++part)
        TRY(place(part, parts[part].answer));
    }
    if (!picture_ || !TRY(guessed_right(parts))) TRY(find_shape(parts));
    return std::move(picture_);
  }

  Result<bool> guessed_right(const Parts& parts) {
    if (!all_placed()) return false;
    thread_local Records decoded;
    for (std::size_t part = 0; part < parts.size(); ++part) {
      if (!guess_->has_outdated(part)) continue;
      TRY(decode_picture(parts[part].answer, decoded));
      if (!guess_->still_outdated(part, decoded, *picture_)) return false;
    }
    return true;
  }

  // Decodes the parts that are not placed, and shares the other outlines with the guess.
  Result<std::vector<PictureShape::OutlinePtr>> outlines_of(const Parts& parts) {
    std::vector<PictureShape::OutlinePtr> outlines;
    outlines.reserve(parts.size());
    for (std::size_t part = 0; part < parts.size(); ++part) {
      if (placed_[part] != 0) {
        outlines.push_back(guess_->outline(part));
        continue;
      }
      if (!decoded_[part]) {
        decoded_[part] = std::make_unique<Records>();
        TRY(decode_picture(parts[part].answer, *decoded_[part]));
      }
      const std::vector<SensorId>& sensors = decoded_[part]->sensor;
      if (std::ranges::adjacent_find(sensors, std::greater_equal()) != sensors.end())
        return malformed(parts[part].answer);
      outlines.push_back(std::make_shared<const PictureShape::Outline>(*decoded_[part]));
    }
    return outlines;
  }

  // Completes the picture in the shape that its parts really have.
  Result<> find_shape(const Parts& parts) {
    const auto records_of = [&](std::size_t part) -> const Records& {
      if (!decoded_[part]) {
        decoded_[part] = std::make_unique<Records>();
        const Result<> again = decode_picture(parts[part].answer, *decoded_[part]);
        CHECK(again.has_value(), "a part that is placed has been decoded before");
      }
      return *decoded_[part];
    };
    auto outlines = TRY(outlines_of(parts));
    const auto shape = std::make_shared<const PictureShape>(std::move(outlines), records_of);
    if (full_) frames_->set_shape(shape, at_);
    std::vector<bool> kept(parts.size());
    if (picture_) {
      RARE_PATH("read: a picture of a new shape");
      for (std::size_t part = 0; part < parts.size(); ++part)
        kept[part] =
            placed_[part] != 0 && !guess_->has_outdated(part) && !shape->has_outdated(part);
      shape->reshape(*guess_, kept, *picture_);
      Frames::relabel(picture_, shape);
    } else if (full_) {
      picture_ = frames_->borrow(shape);
    } else {
      picture_ = std::make_shared<Records>();
      shape->prepare(*picture_);
    }
    for (std::size_t part = 0; part < parts.size(); ++part) {
      if (!kept[part]) shape->place(part, records_of(part), *picture_);
    }
    decoded_.clear();
    return {};
  }

  Dispatcher& dispatcher_;
  std::shared_ptr<Frames> frames_;
  Instant at_;
  bool full_;  // Selections differ from read to read, so they have no shape to guess.
  Done done_;
  std::function<void()> gathered_;

  std::shared_ptr<LastPicture> last_;
  LastPicture::Kept kept_;

  ShapePtr guess_;
  std::unique_ptr<std::once_flag> first_part_;
  bool early_ = false;
  std::shared_ptr<Records> picture_;  // Null until there is a guess, and then in its shape.
  std::vector<std::uint8_t> placed_;  // Not bits, since parts arrive side by side.
  std::vector<std::unique_ptr<Records>> decoded_;  // Of parts that `find_shape` needs.
};

// Receives the records stamped since an earlier picture.
class Pictures::Update final : public Receiver, public std::enable_shared_from_this<Update> {
 public:
  struct Request {
    PictureQuery query;
    ReadTerms terms;
    Done done;
    std::function<void()> gathered;
  };

  Update(Pictures& pictures, LastPicture::KeptPtr base, Request request)
      : pictures_(pictures), base_(std::move(base)), request_(std::move(request)) {}

  void finish(Result<Parts> parts) override {
    auto& [query, terms, done, gathered] = request_;
    if (!parts) {
      // The outage may end in a forced recovery, which can take records back.
      pictures_.last_->forget();
      if (parts.error().code != ErrorCode::lost) return done(fail(std::move(parts.error())));
      // It may be only the earlier picture's instant that is lost.
      return pictures_.read_whole(std::move(query), terms, std::move(done), std::move(gathered));
    }
    if (LastPicture::form_of(*parts) != base_->planned) {
      RARE_PATH("read: the last picture was of other groups");
      return pictures_.read_whole(std::move(query), terms, std::move(done), std::move(gathered));
    }
    RARE_PATH("read: a picture from its changes");
    if (gathered) gathered();
    pictures_.gatherer_.dispatcher().offload(
        [self = shared_from_this(), parts = std::move(*parts)] { self->give(parts); });
  }

 private:
  void give(const Parts& parts) {
    std::vector<Records> changes(parts.size());
    for (std::size_t part = 0; part < parts.size(); ++part) {
      if (const Result<> decoded = decode_picture(parts[part].answer, changes[part]); !decoded)
        return request_.done(fail(decoded.error()));
    }
    LastPicture& last = *pictures_.last_;
    const Instant at = request_.query.at;
    auto picture = last.update(*base_, at, changes, *pictures_.frames_);
    last.keep({at, base_->asked, base_->planned, picture});
    base_.reset();
    request_.done(std::move(picture));
    last.copy_ahead(*pictures_.frames_);
  }

  Pictures pictures_;  // A copy, which shares the original's state.
  LastPicture::KeptPtr base_;
  Request request_;
};

Pictures::Pictures(Gatherer& gatherer)
    : gatherer_(gatherer),
      frames_(std::make_shared<Frames>()),
      last_(std::make_shared<LastPicture>()) {}

void Pictures::read(PictureQuery query, const ReadTerms& terms, Done done,
                    std::function<void()> gathered) {
  if (is_rehearsal(terms.ahead)) {
    return gatherer_.gather(std::move(query), terms,
                            [done = std::move(done)](const Result<Parts>&) {
                              done(std::make_shared<const Records>());
                            });
  }
  LastPicture::KeptPtr base =
      is_of_a_series(query, terms) ? last_->base_for(query, terms) : nullptr;
  if (!base) return read_whole(std::move(query), terms, std::move(done), std::move(gathered));
  PictureQuery changes = query;
  changes.since = base->at;
  Update::Request request{std::move(query), terms, std::move(done), std::move(gathered)};
  gatherer_.gather(std::move(changes), terms,
                   std::make_shared<Update>(*this, std::move(base), std::move(request)));
}

void Pictures::read_whole(PictureQuery query, const ReadTerms& terms, Done done,
                          std::function<void()> gathered) {
  auto assembly = std::make_shared<Assembly>(gatherer_.dispatcher(), frames_, query,
                                             std::move(done), std::move(gathered));
  if (is_of_a_series(query, terms)) assembly->offer_to(last_, LastPicture::form_of(query, terms));
  gatherer_.gather(std::move(query), terms, std::move(assembly));
}

}  // namespace freezeframe::reads
