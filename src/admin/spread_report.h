// Which groups have copies closer together than they need be, and what will come of it.
#pragma once

#include "admin/survey.h"
#include "directory/topology.h"

namespace freezeframe {

struct CrowdedGroup {
  GroupId group{};
  std::string dataset;
  directory::Crowd crowd;
  std::string remedy;
};

// The catalogue, with what the survey adds of the nodes' places.
Catalog with_places(const Survey& survey);

Survival survival_in(const Survey& survey);
std::string describe_survival(const Survival& survival);

// Those that share a host come first.
std::vector<CrowdedGroup> crowded_groups(const Survey& survey);

// A few lines, however many groups there are.
std::vector<std::string> warnings_of(const std::vector<CrowdedGroup>& crowded);

}  // namespace freezeframe
