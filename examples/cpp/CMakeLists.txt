# A project of its own, which uses the installed package.
cmake_minimum_required(VERSION 3.22)
project(trip LANGUAGES CXX)

find_package(freezeframe REQUIRED)
add_executable(trip trip.cpp)
target_link_libraries(trip PRIVATE freezeframe::freezeframe)
