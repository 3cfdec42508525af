// Chooses the PMUs that a client of `publish` is sent, and says what each of them is.
#pragma once

#include "devices/publish/nominal_frequencies.h"
#include "devices/publish/picture_frames.h"

namespace freezeframe::devices {

struct Selection {
  PictureFrames frames;
  std::size_t sensors_seen = 0;  // How many the dataset had when it was last looked through.
  std::vector<Error> left_out;   // Sensors that could be sent only with a guess.
  // What a client might expect and will not get, with the sensors that it concerns.
  std::map<std::string, std::vector<std::string>> shortfalls;
};

// Thread-safe.
class Selector {
 public:
  // Both must outlive it.
  Selector(Reader& reader, const Publication& publication)
      : reader_(reader), publication_(publication) {}

  Reader& reader() const { return reader_; }
  const Publication& publication() const { return publication_; }

  // For a client that connects now, and starts after `from`.
  Result<Selection> select_now(std::optional<Instant> from);

  // Adds the sensors that the selection's PMUs have gone on as. Gives whether there were any.
  bool add_successors(Selection& selection, const Dataset& dataset) const;

  ReadOptions options_for(std::vector<SensorId> sensors) const;

 private:
  std::vector<PmuIdentity> identities_in(const Dataset& dataset) const;
  bool add_sources(std::span<Station> stations, const Dataset& dataset) const;
  Result<Picture> read_latest(const std::vector<Station>& stations, const Dataset& dataset);
  Result<std::vector<Station>> match_stations(const CatalogView& all) const;
  void choose_source(Station& station, std::optional<Instant> from, const Records& latest);
  std::optional<unsigned> nominal_of(const Station& station, const Dataset& dataset,
                                     const Records& latest);

  Reader& reader_;
  const Publication& publication_;
  MeasuredNominals measured_;
};

}  // namespace freezeframe::devices
